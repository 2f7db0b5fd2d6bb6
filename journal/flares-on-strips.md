# Flares on strips

**The problem.** One dump of an east-west array places a flare only on a strip. Such a flare was [put back for the final clean](restored-transients.md#a-flare-that-cannot-be-placed), whose sidelobes then covered a steady sky that had reached the noise. Seeds 840098 and 860216 ended 6% above cleaning alone.

## What was chosen

The flare stays subtracted like any other, since every point of its strip has the same visibilities. So the residual is the data less the model and the flare. Restoring draws the strip, and the catalogue does not list it. The put-back, its judging of a steady image and `sparing_transients` are gone.

Fixed heights had failed because the height that cleaning builds depends on the array. It can be calculated, with nothing tuned.

- A steady, even strip of 1 Jy and length L has the visibilities sinc(L v), where v is the baseline along it. By least squares, its flux is the flare's mean over the mean of sinc squared.
- That flux grows with the baseline's length, since other dumps share the short ones. So it is fitted at 32 lengths, and they are added with the transform of the restoring beam.
- The strip is as narrow as the flare's own fan beam. Parallel baselines have in one direction the mean square that the whole track has in two, so 1 / width² is 1 / major² + 1 / minor².
- It ends at the image's edge, or at three sigmas of the flare's place, and never outshines the flare's mean.

## A tuned share, and what it had hidden

At first one flux was fitted to all the baselines, the strip had the restoring beam's width, and 0.9 of it was drawn.
On the 28 found flares of 840098, 881029 and 860000 to 860699 we tried all heights, in steps of 0.025 of the mean.

| share of the fitted strip | result |
|---|---|
| 0 | The least error in the image, at under half of cleaning's in most. But the flare is not seen, and nine have harm to their fluxes |
| 0.75 | Only 860467 has harm, to its fluxes. So had 890097, among 66 new skies |
| 0.9 | 860467 still has: its fluxes are 12% off, where cleaning alone has 6%. It would need 0.95 |
| 1 | The images of 860002 and 881029 have harm |

All of a strip but one beam is false: it is drawn to show where the flare may be, and is no measurement of its flux. But we had turned the wrong knob. With natural weights the fitted height agreed with the ridge that cleaning builds, and it was the width that was too great.
With Briggs weights the height was too low, by up to a third. The table gives heights as shares of the flare's mean.

| seed | cleaning's ridge, with true gains | one flux for all lengths | harmless at the beam's width | harmless at the fan's width |
|---|---|---|---|---|
| 860467 | 0.98 | 1.00 | 0.96 to 0.98 | 0.76 to 1.14 |
| 890097 | 0.80 | 0.82 | 0.70 to 0.84 | 0.72 to 1.06 |
| 860002 | 0.73 | 0.81 | 0 to 0.78 | 0 to 0.94 |
| 860187, with Briggs weights | 0.74 | 0.51 | 0.60 to 0.90 | 0.60 to 1.02 |

Adding up only the cells of the uv plane that have samples was too low on few antennas: 0.41 where cleaning built 0.84.

Seed 860467 now has 74.0 sigmas and fluxes 4.1% off, where cleaning alone has 83.6 and 5.9%. None of the 13 unthinned east-west flares from 901400 to 901999, which had no part in the design, came to harm.

Seed 901283 showed another fault. The gains of a loud flare's dump were given the shift that the rest of the model asked for, though the flare cannot follow it. When directions hold nearly all the sky, that shift is noise, and it turned those gains by 10 degrees.
They now take the step as it was measured. By itself that took the error from 61.2 sigmas to 43.6, where cleaning alone has 52.6.

Two wrong guesses had shown in that first design.

- With `--min-uv` the fitted strip was brighter than cleaning's, and seed 50251 had 45.8 sigmas, where the true gains give 39.0. Leaving out those baselines' share of its peak gave 32.7. The narrow strip gives 31.6 with no such rule.
- In seed 890165 the errors of a neighbouring dump passed for 3% of the flare, so two dumps seemed to place it. Bins with under a tenth of the peak now have no say in that.

## Results

These include the fixes for [a flare on few antennas](bugs/flare-on-few-antennas-spoils-fluxes.md) and [a missed line](bugs/faint-peak-hides-a-line.md). The strip by itself, at 0.75, gave 18.1 sigmas for 840098 and 19.4 for 860216.

| seed | error in sigmas: cleaning alone | before | after |
|---|---|---|---|
| 840098 | 24.4 | 25.9 | 21.0 |
| 860216 | 24.5 | 25.9 | 20.5 |
| 881029 | 39.8 | 51.1 | 34.6 |

| skies | over 5% better | worse | harm | mean error of the fluxes | mean reads |
|---|---|---|---|---|---|
| 30 east-west flares from 891000 to 891999, on which nothing was tuned | 23 | 0 | 3, then 0 | 21%, then 14% | 23.3, then 18.8 |
| 66 from 890000 to 890499: flares, and lines with errors of 15 degrees or more | 27 | 2, by under 10% | 0, then 1 | 6.1%, then 4.8% | 20.7, then 17.9 |

Both tables are of the first design, before those two changes. The one harm was 890165's. It now has none, at 65.4 sigmas, although its guessed point had given 54.3.
Seed 891383 now gives up its gains, with which it had come to harm.
