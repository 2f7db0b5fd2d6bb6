# A small, crowded image is cleaned far below its noise

State: open. Found by: the trials of light curves for faint sources.

**How it shows.** With `--auto-mask 5 --auto-threshold 1`, cleans of 40 points on 128 pixels left a third of the thermal noise, and with 30 major cycles to 0.7 sigmas they left 2%. Three of seven self-calibrations of 14 or 25 points left 4 to 19%. Nothing warns of it.
The restored images were up to 8% noisier than when cleaning ended sooner. The residual, and the dynamic range that follows from it, look far better than they are.

**Cause.** Cleaning within the mask lowers the measured noise, and the mask and the threshold follow that down. The guard compares the residual with the sky beside the model, but needs 16,384 pixels both there and in the mask. An image of under 182 pixels never has so many, and a somewhat larger one seldom does.

**Tried in vain.** Both attempts ended a clean once its noise was under 0.6 of the thermal noise.

| it must also have | result |
|---|---|
| reached its automatic threshold | Under high sidelobes no round goes so deep. The long cleans still left 2 to 6% |
| a threshold as low as that share of the thermal noise asks | Two of the three self-calibrations ended at half of the noise, and the third at 12%. But [the thermal noise can be far too high](interference-counted-as-thermal.md), and sound cleans would then end with their sources half cleaned. We did not measure that, and left the rule out |

**Test.** The expected failure is `tests/science/test_convergence.py::test_a_small_crowded_image_is_not_cleaned_ever_further_below_its_noise`.
