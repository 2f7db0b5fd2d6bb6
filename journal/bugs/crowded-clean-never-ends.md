# An automatic mask and threshold never ended in a crowded field

State: fixed. Found by: an independent review of commit 513317c5.

**How it showed.** With `--auto-mask 5 --auto-threshold 1`, a field of 8,000 points on 2,048 pixels made all 12 major cycles, and ended at 0.6 to 0.8 of the thermal noise.

**Cause.** A round ends a clean only if its threshold is the automatic one. With the default `--mgain`, a round goes to a fifth of the peak, and a crowded field always has a peak just over 5 sigmas. So round after round went to 1.01 to 1.04 sigmas, each in a mask that had grown by two pixels.
[The floor](small-image-is-cleaned-below-its-noise.md) does not mend that, since the peaks are real sources.

**Fix.** Once the noise has settled, a peak of under 1.5 times the mask's level does not limit a round's depth, if its far sidelobes are below the noise.

The review had rounded any threshold of under 1.5 times the automatic one down to that. This would not end a clean to 0.5 sigmas, whose rounds go to about 1. Our first form kept the usual margin of 1.5 on the sidelobes, which by arithmetic never ends in a field of 30 degrees, where the PSF's shear counts as a sidelobe of 0.13.

**Trial.** The array of `faint` had 200 antennas, 8 channels and 12 dumps, with Briggs 0 and two terms. Its 8,000 points lay on pixels, with counts that fall as the flux to the power 0.9, and were predicted by ducc. Their fluxes were 2 to 300 or 5 to 1,000 times the noise of natural weights.
The seeds were 880001 to 880020, of which the first two were also run before the fix. The noise here is the simulation's own.

| | before: fainter, brighter sky | now: ten fainter, ten brighter |
|---|---|---|
| major cycles | 12, 12 | 4, 5 |
| the residual's rms, over the noise | 0.81, 0.62 | 1.00, 0.95 to 0.96 |
| the reported noise | 0.77, 0.58 | 1.00, 0.97 |
| restored peaks of 5 to 10 sigmas | -5.0%, -6.2% | -2.6 to -3.7%, -3.4 to -4.4% |
| of 10 to 50 | -1.5%, -2.1% | -0.8 to -1.6%, -1.3 to -1.7% |
| of more | -0.2%, -0.2% | -0.1 to -0.3%, -0.1 to -0.2% |
| the model's share of all the flux | 0.87, 0.97 | 0.83 to 0.84, 0.95 |

The brighter sky's residual is 4% under the noise, because the model takes the noise beneath each source. The model has 2 to 3% less flux, which stays in the residual and so in the restored image.
A quarter of the field also ended in four cycles with one band, with a threshold of 0.5, with natural weights, on 30 antennas, and in a field that was asked to be 30 degrees wide.

The run's own estimate of the thermal noise was 0.86 to 1.06 of the truth here, since few of these samples lie close together in so large a grid. A floor that rested on it alone would have scattered as much.

**Test.** `tests/science/test_noise_floor.py::test_a_peak_just_above_the_mask_costs_no_further_major_cycle`

**Cost.** The last round may take more of a peak than `--mgain` says.

**What the fix broke at first.** It also ended cleans whose "noise" was still sidelobes. A jet on a line of ten antennas stopped after 8 rounds at 9 times the thermal noise, where 513317c5 made 12 and reached 5. Its error over eight draws was 13.8 to 15.8 sigmas, against 12.8 to 13.9.
We first blamed the limit on the directions' steps, since one draw moved with that, and nearly took it for chance. Bisecting two draws that had no overlap showed this rule. It now holds only below twice the thermal noise, or where that is unknown, and four draws give 13.8 to 14.3.
So a crowded field that errors of calibration hold above that level can still make all its cycles.
