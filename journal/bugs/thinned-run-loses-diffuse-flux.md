# A thinned self-calibration of few dumps loses a part of the faint diffuse flux

Scripts: none. State: open.

Found by: the project's trials of self-calibration.

**How it showed.** On `dishes` with 48 antennas, 10 dumps and 16,000 channels, the diffuse flux came back 13% too low, where earlier code gave 9.5%. Those settings were not recorded in full. With seed 405, 512 pixels, 60 sources and a dynamic range of 20,000 it is 15% too low, and in the test's smaller case 13%. Cleaning the same sky without any errors gives 2.5%.

**Cause.** The diffuse sources are too faint for the thinned data, so they enter the model only once all the data are read, and the limit on reads leaves two rounds for that. Each round takes only part of a Gaussian, and the gains, which were solved without those sources, give back only part of what they absorbed. With 2,048 channels, taking away the directions, the ionosphere, the interference, the dead antenna or the sources outside left the loss at 7 to 11%, so small changes move the figure by as much as the change that was seen.

**Fix.** None.

**Why it stays open.** Three things were tried with 16,000 channels. One more solve against a model of all the data gave 14.6%. Leaving the shortest baselines out of the solves gave 9.6%, but with 2,048 channels only went from 8.4% to 7.4%, and to 10.2% with half that limit. Eight more reads gave 7.2%, but the limit on reads is a promise too. With 2,048 channels, `--cycle N:thin=false` in every cycle gave 3.6%.

**Test.** As an expected failure, `tests/science/test_no_harm.py::test_a_thinned_run_with_few_dumps_keeps_its_diffuse_flux`

**Cost.** None.
