# A faded source in a given model moved the whole sky onto itself

State: fixed if the model has other sources on the data's scale, and otherwise open. 6f4d27a4 has the rule at fault too.

Found by: the trial of [the fix for hidden errors](a-wrong-model-hides-true-errors.md).

**How it showed.** `--model` had the true sources, and a far brighter one that the data lacked, 3 to 9 pixels from their brightest. The gains shifted the sky to put that source on the false one, and were kept with no warning. On 15 of 35 drawn skies, the sources had 0.16 to 0.79 of their flux at their true places.

**Cause.** Gains that move the sky are kept if the model vouches for them. It did so if the image was nearer to it than that of cleaning alone, or had its other sources in rough proportion to the brightest. Any light on a peak so bright makes an image nearer. And the wings of the displaced sources were enough for a proportion, since the false peak made the expected ones so faint.

**Fix.** True gains dim no source. If the image without gains has the model's other sources to within a quarter, and the gains take over a quarter of that away, the model does not vouch for them.

**Trial.** Of 65 such skies on 10 to 64 antennas, one is still moved. Of 65 with a true model on 0.3 to 10 times the scale, and 50 to 150 degrees of error, two lost their gains, and neither by this rule.

**Still open.** The sky that is still moved had so few sources that its model had only one peak. A model that is on another flux scale is not held to the rule either. Without that condition, the speckle of large errors on one faint source could cost a run its true gains.

**Test.** In `tests/science/test_ghosts.py`: `test_nor_for_gains_that_dim_the_sources_which_the_data_had`, and `test_nor_if_the_model_is_on_another_scale`, which is expected to fail.

**Cost.** None was found.
