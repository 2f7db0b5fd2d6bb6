# Beside a flare on few antennas, gains made fluxes worse

State: fixed. Found by: `python -m benchmarks.no_harm 885127 885128`, the one harm in 23 new skies with a line or a flare.

**How it shows.** There are seven antennas, errors of 30 degrees and thinned cycles. The image's error falls from 72 to 55 sigmas. But that of the fluxes rises from 34 to 44%, where the true gains give 25%, and positions are worse too.
The run warns that its residual is 25 times the thermal noise.

**Causes.** The flare has 142 Jy in one dump, beside a steady sky of about 1 Jy.

- That dump's errors moved the flare's peak by 2.3 pixels. Only a rival peak made the survey place a flare by closure, and there was none.
- The dump lost its gains. Its rows are weighted down for their power, their loudness and their misfit, so their signal to noise seemed to be under 1. Shrinking then drew the gains to the antennas' means, up to 58 degrees from the truth, and each new measurement moved the flare after them.

**Fix.** A flare that at most 32 gains see is always placed by closure. In corrected data it may also move nearby, if that is significant at 4 sigmas.
In the intervals of a flare that was found by its loudness, the gains take the whole step that the flare's part of the sky asks for, in proportion to the share of the flare's power that exceeds the steady sky's. Other solves are unchanged.
We first did so for flares found in the residuals too. The gains then absorbed 8% and 14% of two, which failed their tests.

| change | error in sigmas | of the fluxes |
|---|---|---|
| none | 54.9 | 44% |
| the place by closure, which all the later rows have too | 54.1 | 43% |
| the lesser of the caps on power and on misfit, in place of their product. Dropped, since it would change every run | 21.6 | 18% |
| no shrinking in that dump. Its gains then followed the directions, whose sums the flare drowns | 42.3 | 18% |
| no shrinking, and no say for the directions. Chosen | 7.85 | 2.9% |

Seed 820061 had 12.1 sigmas with that choice, and 56 before. These figures and the trials weighed the step by the flare's share of all the power.

Gains that are not shrunk also hold a flare wherever the survey has put it. One that lay 0.4 pixels off lost 3.3% at its true place, and failed a test. The move nearby halves that offset. Of ten other skies it made two better (1.27 to 1.16 sigmas, and 2.05 to 1.62) and one worse (1.80 to 2.07).

**Test.** `test_a_bright_one_leaves_only_a_share_of_cleanings_error`, in `tests/science/test_restored_transients.py`.

**Cost.** More surveys fit a flare by closure, which was not timed.

**With interference too.** `python -m benchmarks.no_harm 903520 903521 --draws 6` has six antennas. In draw 1, closure chose a place at which the flare's flux was negative, and the run failed.
A place must now keep half the highest peak's flux. Asking only for a positive flux left that draw's fluxes 83% off, where cleaning alone has 65%, and half gives 45%. But draw 2 went from 11 to 35 sigmas, where cleaning alone has 182.

**A wrong move could not be taken back.** In draw 5 the first solve moved the sky, which ended 0.25 beams off, where cleaning alone has 0.10. Every later solve saw that shift, at 8 to 12 sigmas, but left it as too large to be anything but another source.
Once the run has itself moved the sky, a significant shift is now taken out up to `FARTHEST`. The draw ends 0.19 beams off, just within the trial's allowance, and its error goes from 14.7 to 12.2 sigmas. The shift that its phases still show is 1 sigma.
The first move's own cause was not traced. The new rule never acted in 51 other skies with up to nine antennas and errors of 30 degrees.

**It was the flare that was out of place.** Measured one by one, the steady sources of draw 5 are within 0.03 beams, and the flare, which rules that figure, was 0.27 off. One channel of its dump has interference of 32 Jy. That is slight beside the flare's 210, but the beats that place it have under 1.
Closure now leaves out the samples that no gains bring within eight times the median misfit. The draw ends 0.04 beams off for 0.20, its error is 7.5 sigmas for 12.1, and its fluxes are 2.8% off for 14.5%.

**Open.** In draws 1, 2, 8 and 10 the interference is on one of the 15 baselines. The first three still end at 38 to 162 sigmas, for 38 to 105 at 513317c5 and 156 to 182 for cleaning alone. Draw 1 gives up its gains.
In the two that were traced the flare is put on a sidelobe. One trial weighted the samples anew at every place that is tried, and also placed the flare again in each later survey. It brought those two to 16 and 9 sigmas, and draw 4 from 6.8 to 3.8.
But it left draw 5 at 0.24 beams, and fits the gains three times at each place. The two ways were not tried together.
