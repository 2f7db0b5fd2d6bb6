# A chain of gains, outliers and directions

## The problem

Self-calibration had one complex gain for each antenna and interval. On an independent simulator it ended 7 times above the
noise once the data had clock delays, a bandpass ripple, unflagged interference and a dead antenna, and 10 times above it
with bright sources outside the image and an ionosphere. The true run also has 2,000 antennas, where a sum for each baseline
takes 48 MB in each of 1,564 dumps, and it may read its data only about three times.

Unless they say otherwise, the figures here are from the presets `dishes`, `stations` and `galaxy`, cut down to 40 antennas,
24 dumps, 64 channels and 512 pixels, with Briggs weights of 0 and one seed. The error is the restored image less the true sky,
over the thermal noise. [The cycles of self-calibration](selfcal.md) has the figures of whole runs on new seeds.

## Sums for each antenna, and one step in each pass

| option | sums for the true run, with 8 directions | passes |
|---|---|---|
| sums for each baseline, with a moment for the delay | 200 GB without directions, and as much again for each | exact for gains, but one linear step for delays |
| the same in 8 bands, and a fit across the bands | 600 GB without directions | exact |
| **sums of the residual for each antenna** | **4.4 GB** | one step of Newton's method in each |

Only the last was built. The first two were ruled out by their memory, which would also be written in every checkpoint.
Holding the other antennas still works because their errors average out over an antenna's baselines, and self-calibration
repeats its passes anyway. The rms error of the gains, from nothing, with phases of 30 degrees, delays of 0.3 ns and a ripple of 3%:

| antennas and data | pass 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 8 | 0.23 | 0.12 | 0.047 | 0.019 | 0.0070 | 0.0032 |
| 24 | 0.12 | 0.029 | 0.0056 | 0.0014 | 0.0007 | at the noise |
| 64 | 0.11 | 0.012 | 0.0022 | 0.0006 | | |
| 24, a sixth of the channels | 0.24 | 0.088 | 0.050 | 0.032 | 0.023 | 0.016 |
| 64, a sixth of the channels | 0.15 | 0.042 | 0.017 | 0.0075 | 0.0034 | 0.0017 |

Thinned data converge more slowly, because at any one frequency an antenna then has only a few baselines. The plain solve stays, since
for a small array it is exact in one pass.

A fast term is 1, x and x^2 / f across the band. Those three make any mixture of a delay and the ionosphere's 1 / f exactly, so
nobody has to say which the data have.

**Large delays need a search.** With 40 antennas and delays of 1 ns rms, which is 1.8 radians at the band's edges, Newton's method stuck at
an error of 0.15. Each antenna's data are now also summed in 16 parts of the band, and the best of 81 delays replaces the step where it is clearly better.
That alone left 0.41 at 2.5 ns, for two reasons. Antennas with small delays took false amplitudes and curves from their partners, so where many delays
wrap, all take the searched step. And the bandpass took a wild step in the same pass, so it now waits while the fast term changes by more than 0.2.
Delays of 2.5 ns then reach the noise in five passes.

## Shrinking, in place of intervals and thresholds

The plain solve joins intervals until the signal to noise is 5, and flags what is under 3. With three coefficients for each of
amplitude and phase, for the field and for each direction, that would be dozens of intervals to choose. So each term is put through
a Wiener filter whose prior is measured from its own estimates, for averages of all lengths in turn. On noise alone the gains are
exactly 1. An error of 20 degrees that is constant is found at a signal to noise of 0.7 in each dump, but not at 0.35.

## Outliers keep their weight

Setting an outlier's weight to 0 would change the PSF and the sum of weights in every pass, since the outliers change with the model.
Setting its residual to 0 changes neither. CLEAN converges to the same model, and sky outside the model is dimmed by 0.5%.

A tenth of the simulator's interference fills whole rows, which a row's own median cannot show.

| test of whole rows | error on `dishes` |
|---|---|
| against rows of similar length, and only if the row is also above half the model | 1.23 |
| **against rows of similar length, and against the nearest rows in the uv plane** | **1.05** |

The first guard was meant to protect a jet's ridge in the uv plane. But at a dynamic range of 6e4 the model is 55 sigma in one
visibility, so it protected the interference too. A ridge raises its nearest neighbours, and interference does not.

Rows that might be a wrong gain are still given to the solver. That let interference into the gains of faint directions, whose
amplitudes crept from 4% to 14% rms in ten passes. Now no row counts for more than 12 times the median misfit, and they stay at 0.5%.

## Directions

**A source inside the image stays in the model**, and only (E E* - 1) times its patch is subtracted. The alternative was to move it
out of the model into a list, which cleaning, restoring, sub-bands and source lists would all have had to know about. A patch has a hundred
pixels, which is too many for a direct sum, so a few points are fitted to it. Their error matters only in proportion to E - 1.

**Which part of the sky decides the common gain** took three tries. If the brightest source does, the field gets that source's ionosphere.
If only the rest of the sky does, the gain is noisy: the rest had a signal to noise of 8 to 20, and the brightest source 400 to 2,500.

| how much a direction counts | what happened |
|---|---|
| by its difference from the rest of the sky | the rest is too noisy to tell, so the common gain wandered by 1 to 15% in every pass |
| by the median of its significant differences from all others | one faint direction's underestimated noise set it: 5% on `stations` |
| **by its least difference from any other, unless the rest clearly differs** | **0.1%, and falling** |

**The core of an extended source must not be a direction.** On the real observation of M87, with phase errors of 30 degrees, the core got gains of its
own, which absorbed the jet that the model still lacked: the residual was 1.19 mJy, against 0.96 with no directions. A source that rules the field
is now chosen only together with another, and a patch must have under 15% of its flux around it.

**Close sources share their gains.** With 16 antennas, three bright sources 14 to 19 pixels apart each took the whole correction that short baselines
asked for, and the error grew to 1.52. In one direction they gave 1.24, most of which was diffuse flux that this cleaning left.

**Sources outside the image are found in a sample of the residuals.** A second plan with pixels twice as large cannot subtract the
model in the same pass, and so would have to find a source of 1% among the sidelobes of the brightest. Turning the phases to look
beside the image gets the w term wrong. The sample is at most half a million visibilities whatever the data, and a search takes 0.4 s.
It placed sources of 130 to 1,700 sigma within a pixel, through the ionosphere, in the third round of cleaning.

| preset | after 8 rounds | after 14 |
|---|---|---|
| `dishes` | 1.08 | 1.05 |
| `stations` | 1.04 | 1.01 |
| `galaxy` | 1.18 | 1.03 |

## Speed

Nanoseconds of one core for each visibility, beside gridding, on a busy machine.

| | 32 channels in a chunk | 2,000 channels |
|---|---|---|
| correct, reject and sum, in NumPy | 91 | 42 |
| with four native loops | 41 | 16 |
| with 8 directions, in NumPy | 268 | 183 |
| with four native loops | 101 | 47 |

## On a cluster

`python -m benchmarks.gains PRESET --refine 3` runs a plain solve and three refining residual passes against the true sky, with delays, a ripple,
interference and four directions. Memory is the highest peak, beside what the plan allowed.

| data | error of a gain after each pass | gridder, MiB | facet worker, MiB |
|---|---|---|---|
| 2,000 antennas, 64 channels, 2 dumps | 0.026, 0.0041, 0.0015 | 899 of 1,443 | 914 of 2,587 |
| 48 antennas, 16,000 channels, 3 dumps | 0.017, 0.0041, 0.0020 | 414 of 813 | 417 of 1,601 |

The first row was measured before the search for delays was added. Both sizes together were only planned, not run: for the true run, a chain with
18 directions added 0.15 GB to the least memory of a gridder, and 0.2 GB to that of a facet worker.

## Where it still falls short

Whole self-calibrations at the size above, one seed each.

| case | error | worst artefact, sigma | why |
|---|---|---|---|
| an elliptical beam of 5%, and pointing errors of 2% | 1.01 | 22 | it passes |
| delays of 1 ns and phases of 50 degrees | 1.17 | 35 | it passes, in 21 reads. The delays give the first model false spectra; a flat first model gave 1.06 in 14 |
| the same, with amplitude errors of 10% across the band | 2.4 | 793 | bright fluxes are 6% high. Probably the antennas' mean bandpass, which cannot be told from the sky |
| an ionosphere of 20 degrees, over three times that of `stations` | 1.09 | 131 | not traced. Each bright source keeps its own mean shift, and faint ones lose 8% |
| 20 antennas and 32 channels | 1.16 | 46 | faint flux is 13% low and diffuse flux 36% low; not traced |

## What we guessed wrong

- **A dead antenna came back to life** once there were directions. Its residual is minus the whole model, and the brightest source
  leaked into the faint parts' sums, where it looked like signal. Adding up the parts' sums was not enough, as they lack their cross terms.
  Flags now come from a sum of their own, over the whole sky.
- **Taking the sky's shift out of every step** left gains 6% wrong against a given model. It is needed only where the same residual is also cleaned.
- **A model with a tenth of the flux** made every step ten times too long. Steps are now relative to the data's own brightness.
- **Sources in the image's outermost pixels** were found again as outside it, and would have been subtracted twice.
- **The search could fail a whole run**, when its coarse image needed more memory than it had. It now tries a coarser one.
- **The simulation of faults found** that a solve of several passes answered with its latest step, whichever was asked for.
- That simulation's first check of a refined residual was relative to the residual alone, and failed at 1.0e-6 on one that lay 37 times
  below its model's image. The promise is relative to the larger of the two, and the check now is too. It sees 4e-8.

## The rules in detail

- The sky keeps its flux scale and its smooth spectrum, unless you give `--no-normalise`. Refining another run's gains begins with up to three passes that measure the model's scale.
- Only what is significant is applied. Each term is shrunk towards 1 by as much as its noise explains, first over the whole observation and then over shorter stretches. So no interval need be chosen.
- An antenna is flagged where its amplitude is clearly under a third of the median.
- The antennas' mean phase is 0, unless you name a `--reference`. Where that is flagged, the next antenna stands in for its fast terms.
- An antenna needs only one baseline, unless you give `--min-baselines`. Every refinement then counts them as a plain solve does.
- A `--min-snr` above 3 holds for every refinement too. Otherwise a noisy gain is shrunk, and not flagged.
- Any other flag is taken back if the antenna shows a signal, at any delay, in that interval and those around it. A noisier antenna must show more. Below a signal to noise of about 2 most flags stay: give longer intervals, or a lower `--min-snr`.

| option | gives gains of their own to |
|---|---|
| `--directions N` | the N brightest compact sources that one antenna sees at 3 sigma in one interval. Sources within 24 pixels share gains. In a self-calibration with 20 antennas or more, a point that outshines the extended emission beside it counts as compact. Unless those lie in a line, neighbours then also have their own light curves while fewer than N do |
| `--regions FILE.reg` | the sources in each DS9 region, which is taken as its enclosing circle on the sky. One that crosses the image's edge names the sources on its brighter side |
| `--search` | up to 12 steady sources above 8 sigma outside the image, in a field 8.4 times as wide. They are subtracted as points with spectra. In a self-calibration, up to four of the 12 may instead be [faint variable sources](../docs/selfcal.md#sources-that-change) in the image |
