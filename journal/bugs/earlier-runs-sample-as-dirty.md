# An earlier version's thinned self-calibration still gave its sample as the dirty image

Scripts: none. State: fixed.

Found by: a lead of an independent tester.

**How it showed.** 30df955 completed a thinned self-calibration and a branch of it, and paused two more. Today's code finished those, and exported all four. Each `-dirty.fits` differed from the image of all the data by 0.35.

**Cause.** [The fix for new runs](thinned-run-dirty-image.md) gave that step another name, but the steps that were on record kept the name `dirty`.

**Fix.** When a run's record is read, a thinned step called `dirty` is called `thin-dirty`, in every place that names it. Such a run then has no `dirty`, and the command says that it writes none. That replaces the special case in branching. The four runs were resumed, verified and exported again, and none gave a dirty image. A new branch of the first made its own, which was within 2e-7.

**Test.** `tests/state/test_runs.py::test_a_sample_that_an_earlier_version_called_dirty_is_not_the_dirty_image`

**Cost.** A script that asks such a run for `dirty` must now ask for `thin-dirty`. Files that were exported before stay as they are.
