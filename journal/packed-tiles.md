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

These are single runs of the four facets above, on a crowded machine. The first column is 31a3362e3.

| seconds | before | packed tiles, four planes at once, and the PSF's middle | and the last facet's early start |
|---|---|---|---|
| finishing a thinned residual that solves | 10.6 to 12.5 | 5.1 | 2.7 to 3.1 |
| finishing a PSF | 6.1 to 6.5 | 5.4 to 5.6 | the same |
| the coordinator's preparing of the first round | 7.4 | 0.15 | the same |
| the same for each later round | 0.6 | under 0.08 | the same |
| writing a round's model | 2.65 | 0.25, summed over four planes that overlap | the same |

The second round read 66 MB of the PSF for each facet, and now reads none. The rounds found the same residuals to the three digits printed, with 377, 411 and 381 iterations for 377, 410 and 381.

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
