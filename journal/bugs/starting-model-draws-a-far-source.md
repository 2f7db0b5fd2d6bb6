# With a starting model, the gains could move a far source onto the model's brightest

Scripts: none. State: fixed.

Found by: not recorded.

**How it showed.** Data with no errors had a source of 20 Jy far outside the image. With a true `--model` of the image, its source of 1 Jy became 19.6 Jy, and the others vanished. The run warned only that its residual was 3 times the noise.

**Cause.** A user's model was trusted to say where the sky lies, so any phases were accepted, and the image was compared with nothing.

**Fix.** Gains can put any one bright source on a model's peak, but cannot give it the model's other sources too. So restoring compares the image with the 16 highest peaks of the model (`safeguards.ModelPeak`). Unless it has them in proportion, the run also cleans without gains. Gains that may have moved the sky are then kept only if the proportions are right within a factor of two, on any scale, or if the image is nearer to the model than that of cleaning alone. Other gains are held to the same rules as in a run with no model. A test of whether a shift explains the delays had been tried before, but the gains follow such large delays only in part.

A branch from a run that was not complete also trusted the gains, and one with no cycles of its own did so even where there had been no model. Such a branch now judges them itself, by the figures of its parent's solve. It is compared with the parent's model if that is still stored, and otherwise has the rules of a run without one. Unless the model bears the gains out, it always cleans without them too, since its first model was made with them.

**Why it stayed open.** Of 60 random cases with a model of 1 to 11 sources on a scale of 0.1 to 5, most with a far source, two were worse than cleaning alone. Both were east-west arrays, whose images had errors of over 100 sigma either way. In one, the model had been cleaned from eight dumps of the same array, and had a second peak that the sky lacks. The far source's image had such a peak too, so nothing told it from the model's. Asking the other peaks for 5% of the brightest did not help.

**Test.** `tests/science/test_no_harm.py::test_a_starting_model_does_not_draw_a_far_source_into_the_image`, `test_a_branch_does_not_trust_gains_that_drew_a_far_source`, `test_a_branch_keeps_the_good_gains_of_a_run_that_has_not_ended`, `test_a_starting_model_corrects_random_phases_where_no_delays_vouch_for_them`, `tests/workflows/test_comparison.py::test_a_starting_model_excuses_random_phases_only_if_the_image_bears_it_out`, and `tests/science/test_no_harm.py::test_a_false_peak_of_a_starting_model_does_not_vouch_for_a_far_source`

**Cost.** A run whose model is a single source, or has the wrong proportions, also cleans without gains. If it is a single source of under half the data's flux, and the phases are random, and the delays allow a far shift, the gains are given up: those data are exactly what a far source would give. Scale the model to the data. A branch from a run that is not complete usually cleans without gains too, which can take up to 13 more reads. In a short audit on six crowded cores, such a branch was still running when its 300 seconds to settle ended. The same audit on idle cores found no violation.

**Review.** An independent review checked the test that replaced the expected failure. Its first case is the old one, with the same sky, model and limits, and it now also asks that no gains are kept. So it is stricter. The expected failures in that file are seeded, run in one process, and do not fail the suite if they pass.

**The cause is mended.** [The survey](../sky-survey.md) now finds the far source before any gains are solved, also in a run with a `--model`. With 40 Jy at (300, 170) pixels the error is 0.93 sigmas, where cleaning alone has 246.
The expected failure passes. The two tests of drawing a far source have moved theirs to (900, 510), beyond the survey, where the rules above still refuse the gains.
