# A faded source in a given model moved the whole sky onto itself

State: fixed if the image without gains shows the model's other sources, and otherwise open. 6f4d27a4 has the rule at fault too.

Found by: the trial of [the fix for hidden errors](a-wrong-model-hides-true-errors.md), and then an independent tester.

**How it showed.** `--model` had the true sources, and a far brighter one that the data lacked, 3 to 9 pixels from their brightest. The gains shifted the sky to put that source on the false one, and were kept with no warning. On 15 of 35 drawn skies, the sources had 0.16 to 0.79 of their flux at their true places.

**Cause.** Gains that move the sky are kept if the model vouches for them. It did so if the image was nearer to it than that of cleaning alone, or had its other sources in rough proportion to the brightest. Any light on a peak so bright makes an image nearer. And the wings of the displaced sources were enough for a proportion, since the false peak made the expected ones so faint.

**Fix.** There are two rules. Both take only the places of its other sources from it, so its scale does not matter.

- The model does not vouch for gains if the image without them has light there, of three times its rms, and the gains take over a quarter of it away. True gains dim no source, unless they put the whole image on the model's scale.
- It does not confirm an image that has over a quarter less there than a pixel away. The places then lie on the slopes of displaced sources, and chance proportions had spared such an image any comparison.

The run then gives the image of cleaning alone, which is in place, and warns of the errors that it keeps.

**Tried in vain.** The first fix asked that the image without gains match the model's other sources to within a quarter. Errors of over 31 degrees dim it by more, so the rule was off where it was needed most, as it was for a model on another scale. In a wider draw it left about two thirds of the skies moved. Asking for five times the rms in place of three missed seven more of 170. The first case alone left 19 of those 170 with under 0.9 of their flux.

The second rule at first also kept the model from vouching. That [cost sound gains](a-model-a-pixel-out-loses-its-gains.md), and was undone. The trial below was made before that, so more skies may now move than it says.

**Trial.** New skies had 2 to 8 sources and 10 to 32 antennas, and half of the models were on 0.3 to 10 times the scale. In 112, the false source was 10 to 100 times the brightest and 3 to 8 pixels from it, with 10 to 55 degrees of error. Seven kept gains that left under 0.9 of the flux in place. Another 112 had 50 to 150 degrees, and no false source near by. The two cases held only for those whose model had a far false source, onto which the gains had moved the sky.

**Still open.** Three of the seven had a model with one peak, or one other that was under three times the rms without gains. They kept 0.07 to 0.22 of their flux in place. With one peak, a faded source looks just like a true correction of position by a model on another scale. The other four kept 0.70 to 0.89. In one of the second 112, random phases hid the far shift from `reason_to_doubt_positions`, so the model was never asked.

**Test.** In `tests/science/test_ghosts.py`: `test_nor_for_gains_that_dim_the_sources_which_the_data_had`, `test_nor_if_the_model_is_on_another_scale` and `test_the_slopes_of_displaced_sources_do_not_bear_a_model_out`. `test_nor_if_the_false_source_is_the_only_peak_of_the_model` and `test_one_whose_sources_are_far_out_does_not_though_no_image_without_gains_shows_them` are expected to fail.

**Cost.** Restoring with a given model takes one more maximum filter of each box, which was not timed.
