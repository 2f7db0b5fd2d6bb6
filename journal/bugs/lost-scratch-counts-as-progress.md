# A cube that had lost its scratch reported 99.9%, and then filled its store

Scripts: `core/lost-scratch-counts-as-progress`, `core/lost-scratch-fills-the-store`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With hardly a plane made, progress rose to 0.999 and stayed there for the whole second try. That try wrote all its scratch beside the first's, and waited for room for ever. The empty step was charged to the quota too. Dynamic spectra did the same.

**Cause.** A plane that lacks its scratch gives an empty receipt, so that the others can go on. It counted like any other, and nothing freed scratch before the run's end.

**Fix.** A receipt says whether its unit was made, and only then counts. From the first one that lacks scratch until that has been written again, the scatter's share does not count either, so progress is null until it has been regained. The old scratch is deleted before the new is written, and a later try is not charged again.

**Test.** `tests/simulation/test_scratch.py::test_lost_scratch_is_not_progress_and_is_freed_before_it_is_made_again`. The simulation's judge no longer counts empty receipts.

**Cost.** A later try understates its progress, since it counts its few planes against all.

`lost-scratch-fills-the-store` passed at 2eef0e51. Its cube is now refused for want of [slack](../one-account.md), so it cannot set its case up. With a disk of 224 MB in place of 200 the cube completes, but so does 61a1122a's.
