# Steering a plane's clean by its PSF

## The problem

A cleaned plane made an exact pass after every round of minor cycles. On 20 planes of 1,024 pixels and 265,000 visibilities, a profile put 25 of 42 seconds in those passes, and 4 in cleaning and restoring.
A plane of the true cube does not fit in a gridder's memory, so each of its passes reads its samples again too.

## Options

| | gain | why not |
|---|---|---|
| [Deltas](deltas.md), as for single images | not measured | They still degrid and grid every sample, and a plane's rows are mostly coordinates, which they read too |
| A coarse kernel for the middle passes | not measured alone | It saves no read. It is kept for the passes that the guard below demands |
| Local PSFs at nine places | an earlier trial | They need passes of their own, over a sixteenth of the rows |
| **The central PSF, with a guard** | below | |

That earlier trial, on the true run's array and field, steered by the central PSF alone. It differed from exact passes by 0.03 sigma at a peak of 86 sigmas, but by 0.9 at 1,729.
An exact pass whenever a round cleaned below 2% of the last exact peak gave 0.06.

## What is built

`EstimateResidual` convolves a round's change in the model with the middle of the PSF, tile by tile. It measures its own error, as the most that the PSF's outer half adds anywhere. A wide field's shear adds a share of the peak at the last pass.
It stands in for a pass only while those errors, summed since that pass, are under half of the next round's threshold. Other middle passes take the coarsest kernel that adds under 0.1 sigma.
A round that has converged is followed by an exact pass, and so is any other residual that is about to be restored.

Planes of under 131,072 visibilities, and all planes with `--exact-cycles`, keep exact passes throughout.

## Two guards that failed

Both bounded the error by the peak, as the trial had. But the missing sidelobes of many components add up, and those of an extended source add up in step.

| guard | what went wrong |
|---|---|
| The trial's: 2% of the peak or twice the far sidelobes, and any error under 2 sigmas | On 128 pixels with far sidelobes of 5%, the estimate after a deep round had a peak of 14 sigmas, where the truth was about 4. The clean warned that it had diverged. That sky is now a test |
| The same, but never after a deep round, nor with far sidelobes over 3% | On 16 skies with Gaussians, it saved 1.8 passes of 7 in the mean. But the images' errors rose by up to 11%, and one model lost 6% of its flux |

## Results

The first column is those 20 planes on four cores of a crowded machine, with and without `--exact-cycles`, once each. The second is twelve skies that were drawn after the last change, with points and Gaussians on 256 pixels, and peaks of 77 to 2,800 sigmas.

| | the cube | the skies |
|---|---|---|
| CPU seconds of the command | 78, and steered 61 | |
| passes that were saved, of 5 to 8 | | one on seven skies, and none on five |
| the restored images' difference: rms, in sigmas | at most 0.006 | at most 0.08 |
| at the worst pixel | 0.01 to 0.28 | up to 2.5 |
| the model's flux changed by | at most 0.9% | at most 0.9% |
| the image's error from the true sky changed by | | -0.2 to +0.3% |

The aim was 0.1 sigma, which the rms meets and the worst pixel does not. Skies that had only coarse kernels differ too, so some of it is the chance order of components. On the 16 earlier skies the rms reached 0.21, and the error rose by at most 1.2%.
The estimate of three reads for a plane of the true cube needs a looser guard than proved safe, so it is not reached.

**The worst pixel is CLEAN's own chance.** Thirteen more images of ten skies were cleaned three ways: with exact passes, steered, and with exact passes and an `--mgain` of 0.799 in place of 0.8.

| beside exact passes | steered | `--mgain 0.799` |
|---|---|---|
| the difference's rms, in sigmas | at most 0.064 | at most 0.038 |
| at the worst pixel | up to 1.25 | up to 1.09 |
| the image's error from the true sky | -0.9 to +0.1% | within 0.04% |

Another draw of the noise moves that error by 1.4% rms. So steering leaves the image as near the truth, and no method that changes the order of components can keep every pixel within 0.1 sigma.

**What it costs.** Only a pass measures the thermal noise, so rounds before the first one do without it, as for data that give none.

Later, small planes got [a transform of their own](one-grid.md), and the true cube's came down to [four reads](cubes.md#from-197-hours-to-59).
