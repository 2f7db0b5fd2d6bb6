# The time in which no visibility streams

**Problem.** A self-calibration of 16,384 pixels on 64 machines took 1,244 s. Rounds of minor cycles and restoring took 286 s of that, finishing the passes 190, and pauses before them 46. In all three the machines computed for 2 or 3% of the time.

**How we knew why.** That run was sampled with py-spy. We also ran four facets of the same size, 2,048 pixels with six sub-bands and three terms, on four nodes of one core.
Their store was a folder made to behave like that site's: 120 MB/s for each node, three times the bytes for a put, 40 ms more for a put and 4 ms for a get. Every request and stage was traced.

| what took the time | why |
|---|---|
| A facet wrote 117 MB and read it back, one plane after another | With 4+2 that puts four times the image on the links, which were full for 8 s |
| A solve then finished twice | The last facet awaited every other's sums for the bandpass before it wrote its own image |
| A round wrote 67 MB of model for each facet | Its tiles were bare, and all but a few thousand pixels were zero |
| Everything paused for 7 to 14 s after each new PSF, and before restoring | The coordinator read 28 to 48 whole tiles, for the 1,536 pixels in the middle. We had taken that for planning |
| Each facet read that middle again in each round | It was one object of 66 MB, on a few disks |
| Three of twelve steps read 1,200 to 2,650 tiles, and took 33 to 52 s | Facets were dealt out in order for each step, so one machine more or fewer moved them all. Each then read its eight neighbours' whole tiles too |

## What changed

- **Packed tiles.** A tile may hold a small integer for each pixel, and a list of the pixels that do not fit. A model has only the list, and loses nothing.
  A large facet of a residual that only steers is rounded to a 16th of its noise in each sub-band, which takes a byte. Its manifest states twice its kernel's tolerance. Clients still get bare pixels, whose checksum is in the tile's key.
- **Four planes at once** are folded, written and read back, or gathered from the neighbours.
- **The last facet begins to finish** as soon as it has every unit. Only the bandpass and the outside sources' spectra wait for the others. Every facet fits its gains while its image is being written.
- **The PSF's middle** is stored beside its tiles by the pass that makes it. Workers share it as any other object that they all read, and keep it from round to round in 3% of their memory.
- **Facets stay on their hosts** from step to step. One that has moved reads each tile once, and serves its neighbours.
- **Tiles go through the machine's own OSD**, as gridders' objects do. With 4+2, a tile and its read-back then cross the network twice, and not four times.

Every tile is still read back before it is named, and every image that a run can end with has all its digits.

## What each change gains

These are single runs of the four facets above, on a crowded machine. Each column has the changes of those before it, and the last also has others' changes to the schedule.

| seconds | 31a3362e3 | packed tiles, four planes at once, and the PSF's middle | the last facet's early start | a byte for each sub-band |
|---|---|---|---|---|
| finishing a thinned residual that solves | 10.6 to 12.5 | 5.1 | 2.7 to 3.1 | 2.4 to 2.7 |
| the MB that its facet writes | 117 | 49 | 42 | 34 |
| finishing a PSF | 6.1 to 6.5 | 5.4 to 5.6 | 5.4 to 6.2 | 5.5 to 6.2 |
| the coordinator's preparing of the first round | 7.4 | 0.15 | | |
| the whole first round, with one core for each facet | 16.2 | 6.3 | 6.1 | 6.8 |
| a later round | 11.1 to 11.8 | 8.4 | 6.5 to 8.5 | 7.9 to 8.9 |
| of which cleaning its boxes | 4.7 to 5.9 | 5.9 | 4.5 | 5.9 to 7.3 |

The 49 and 42 MB are of different steps, and so no gain. A later round read 66 MB of the PSF for each facet, and now reads none.
With sub-bands of two bytes, the rounds found the same residuals to the three digits printed, in 377, 411 and 381 iterations for 377, 410 and 381. We have no such pair for one byte, which a test bounds by its stated tolerance.

**This store cannot show two of the changes**, since it has no OSDs and loses no nodes. The local OSD's gain is arithmetic, and a test of the placement shows that one worker fewer moves one facet.
Planes in parallel gain nothing here either, where the link is the limit. They are meant for a store whose requests wait for starved machines.

## The limit, and what stands in the way

| | seconds now | the limit | how that is counted |
|---|---|---|---|
| finishing a thinned residual | 2.5 | 1.1 | 34 MB, four times over, at 120 MB/s. Folding and rounding take the one core 0.6 s more |
| finishing an exact image | 5.0 | 3.9 | the same for 117 MB |
| a round, without its boxes | 1.6 to 2 | about 0.5 | the survey's 0.4 s, and one put. The trace does not account for the rest, which is probably the wait for the facet with the most to clean |

Exact images are bound by the link, and the run on 64 machines wrote eight. Only fewer of them, or a promise that lets thinned PSFs and dirty images be rounded, would shorten that.
A round now waits for its boxes. In the true run a host has 64, and only 64 of the 500 nodes clean, so smaller facets for cleaning would be the next step.

The mid-size run, whose facets are small and whose store is a folder, gains only from the early start and from keeping the PSF. That gain was not measured: one try on 32 cores failed by our own script, and a starved host timed out the other.

## What we did not do, and wrong guesses

| idea | why not |
|---|---|
| Round the whole band's plane to a byte too | The noise is a median of its pixels, which would then move in steps of 5 to 9%. It has two bytes |
| Round within a sixteenth of the kernel's tolerance, and leave the manifest as it was | Built first, in 056927e71. Most sub-bands then needed two bytes: 42 to 49 MB for a facet |
| Round the thinned PSF, dirty image and restored image, or store only the PSF's middle | Only a residual that steers may be less exact. Those are now the largest writes |
| Compress in the store, unseen by its readers | It would serve only Ceph, and readers of a few rows would unpack whole stripes |
| Begin the next step before the tiles are durable | A run would need two steps at once. With a quarter of the bytes, it could save about a second a step |
| Hedge each tile and its read-back under a second key | We had suspected one slow OSD. But the tails that we could trace were the last facet's wait and the moved facets, and one machine cannot show whether hedging helps |
| Faster minor cycles | A box of 1,024 pixels takes 0.7 s, of which a third is FFTs. That is about 1 s for a host of eight cores, and was never the limit |

Two tests of a tight store relied on the room that the PSF's copy took, and one waited for ever without it. They now take that room away themselves.
