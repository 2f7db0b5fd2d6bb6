# Self-calibration ended early, or gave up, after a clean without gains

Scripts: none. State: fixed.

Found by: the project's trials of self-calibration.

**How it showed.** On thinned `dishes` with pointing errors and no drifts, the image's error rose from 1.00 times the noise at `30df955` to 1.32. With too few channels to thin, it was 1.41. Where interference ruled the image without gains, good gains could be given up as "not worth applying".

**Cause.** The cycles went on from the model of cleaning alone, which had absorbed the errors. The first gains bared those, the rms rose, and the cycle took that for its end. With interference the cycles began from the dirty image, and so no step had measured the residual that they were to be compared with.

**Fix.** Thinned cycles that find slight phases run first, and make their own model. A cycle goes on if its peak has doubled while its noise fell. The two errors are now 1.00 and 1.01. A clean without gains that is set aside is first restored, which measures it.

**Test.** `tests/workflows/test_comparison.py::test_thinned_cycles_of_slight_errors_make_their_own_model`, `test_a_cycle_goes_on_while_it_cleans_what_new_gains_have_bared` and `test_gains_are_kept_where_outliers_ruled_the_image_of_cleaning_alone`

**Cost.** The run that was not thinned took 19 reads, where it took 12. Thinned data that need no gains go through the cycles before that is found.
