# The screens' squares, eight at a time

**The problem.** Behind an ionosphere, making [squares of cells](screens-on-long-rays.md) was 57% of a thinned pass that solves, and half of a wider one. Two thirds of a square went to spreading its 131,072 points.
Nobody had timed the screens with AVX2, which is all that many of our machines have. There a square took three and a half times as long.

## The result

These are CPU nanoseconds for each visibility, on three whole units of each of the true run's plans, with AVX-512 on a crowded Zen 5.
The machine's speed changed by up to three times within minutes. So each pair ran on one core at once, which is the only way that we found to repeat a ratio.

| pass | 6f4d27a4 | now | of which squares | taps | towers |
|---|---|---|---|---|---|
| thinned, applying and solving screens | 866 | 529 | 493 to 143 | 115 to 98 | 182 and 204 |
| thinned, only applying them | 411 | 278 | 182 to 51 | 42 to 35 | 151 and 154 |
| wider, applying and solving | 471 | 276 | 240 to 63 | 83 to 70 | 85 and 83 |
| the read | 109 | 93 | 20 to 5 | 31 to 27 | 26 and 27 |
| thinned, solving without screens | 227 | 227 | | | 183 and 182 |
| a delta | 27 | 27 | | | 16 and 16 |

Screens add 32 ns to the read for 51. The aim of 40 was set on a slower machine, where they added 67, and the same ratio gives 42 there. The last two lines show that the fixes since 6f4d27a4 cost those passes nothing.

**With AVX2, one thinned unit that solves took 753 ns for 3,537**, timed with a later change of 3% that was then taken out. Its squares took 250 for 2,385, and its taps 154 for 816.

## What each change gains

| | change | gain by itself |
|---|---|---|
| 1 | Squares of one frame differ only in their points' phases. So a register's lanes now hold the two terms of eight squares, or of four with AVX2, and these share the weights and the addresses. The points are sorted by their pixels, so only four rows of the image exist at once, and each is already a line for the FFT. Strips that no ray reads are not transformed along | A square took 0.74 ms for 4.4, or 1.2 for 15 with AVX2, though the machine's load differed. The thinned pass took 605 ns for 854. Strips are a small part of it, since 70 to 80% are read |
| 2 | A vector of 16 floats is made of the processor's own registers. GCC kept its wide type in memory, and shuffled it lane by lane | It landed with the first. It is most of the fivefold gain of the taps with AVX2 |
| 3 | Points that share their pixels are summed in registers, since adding a register to memory took 0.66 ns, and the next column is fetched early | 22% of a square with AVX-512, and 12% with AVX2, for sources of 16 pixels. In one noisy turn, single pixels gained a fifth with the first, and lost a tenth with the second |
| 4 | Sixteen rays go through a tower abreast, since one alone reads as much as the second-level cache holds | 12 to 15% of the taps with AVX-512, and about 5% with AVX2 |
| 5 | The taps' sums fit in the registers of AVX2, and the adjoint of the rays' interpolation keeps more channels apart | 10% of applying with AVX2. A fifth of that adjoint, which is 2 ns |

## Accuracy and memory

The arithmetic is the same but for its order. A square differs from the release's by 7e-7 of its largest cell, and the images of true units by 2e-7.
The taps magnify any rounding, since their fit has entries of up to 26. So a new screen's effect differs from the release's by 1e-6 to 1.4e-5 of itself. The release's own loops without fused products differ from its others by 2e-6 to 8e-6 on the tests' scenes, where these differ by 1e-6 to 5e-6.

**That mattered, and we first missed it.** In a small field with a dynamic range of 6e4, the effect was 43 times a visibility's noise, and changed by 1e-4 of that noise. So the exported residuals of a run that the release had imaged would not have given its image to 1e-6.
A stored screen now says how its squares are made, and those of formats up to 6 are still made singly, in the release's order of sums. The taps had changed too: with vectors as a class, GCC fused the other of two products with their sum. `two_products` restores the order.
On five scenes, such a screen's effect now equals the release's to the last bit, with each of the three instruction sets. No test pins those bits, since the fit's last digits depend on the processor's BLAS.

AVX2 and AVX-512 give the same effect to the last bit, as they did, and a test now holds them to that. A first form of the fifth change added in another order, and they then differed by 1.5e-6.

Twenty slanted squares are held for fourteen, and the whole image is gone, so the plan counts 3 MiB more. The sorted points take 72 bytes each, in the room in which their fluxes were made.

## Tried, and not kept

| | result |
|---|---|
| roots of unity in single precision, and fetching the next columns during each FFT | 2% of a square together, for 50 lines |
| the fit along a frame by its symmetry, with a row's series and gradients summed in registers (4eaf94e2) | 6% of the taps for rows of 285 channels, and 3% for the true run's. It changed the rounding of stored screens |
| huge pages for the squares | nothing that we could measure |
| one square at a time, with sorted points and only the strips that are read | an earlier trial, which took a square to 1.2 to 2.2 ms from 4.5. It reads every point again for each square, and must transpose its values |

## Sharing squares between applying and the gradient

This was not built. The gradient needs a residual, which needs the effect along the whole ray, so the two cannot visit a square together. What applying has gathered could be kept for the gradient, but that is 104 bytes for each step, beside its 8.
We counted the squares of one visit, for batches of each size:

| unit | 12 MiB | 25 | 64, as gradients have | 128, as effects have | the whole unit |
|---|---|---|---|---|---|
| three thinned | 5,819; 4,350; 6,346 | 5,445; 3,805; 6,182 | 4,972; 3,295; 5,735 | 4,589; 3,102; 5,735 | 4,094; 2,959; 5,735 |
| three wider | 5,561; 4,143; 13,458 | 4,904; 3,243; 12,378 | 3,954; 2,825; 11,520 | 3,483; 2,663; 10,388 | 2,158; 2,557; 9,987 |

Today's 192 MiB would hold the steps of a batch of 14. That would save 37% of the squares, and so at most a tenth of such a pass. But one chunk's steps can take 170 MB, and writing them to memory would cost about what gathering does.
Half precision would not serve, since the taps would magnify its rounding to 4%. Larger batches alone gain a tenth of the squares.

## What stands in the way

| | multiply-adds of whole registers | at 0.15 ns each | measured, on a busy core and a quiet one |
|---|---|---|---|
| a square | 0.9 million to spread, and about 1 million in its FFTs | 0.3 ms | 0.9 and 0.55 ms |
| a step of a ray | 31 to gather, 90 in its taps, and 25 of the row's fit | 22 ns | 80 and 52 ns |

The rate is that of two for each cycle, which we did not measure. A core here is probably one of two threads.
So both are within two to three times their limits, and no loop has over a fifth of the screens' time. Fewer operations would need fewer taps or larger squares, and those define what a stored screen takes from the data.
Towers are again the largest part of every pass that solves. [Their page](gridders-limits.md) says what limits them.
