# An upgrade stranded all that an earlier version had stored

Scripts: `state/upgrade-strands-all-data`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** In a home of 748e812, observations were listed but could not be imaged, complete runs vanished from the list,
and the message advised deleting them.

**Cause.** The records, chunks and tables had changed their formats, and nothing said which format a catalog held.

**Fix.** The catalog now carries a format number. A catalog with only records of 748e812, or with a later number, is refused by
every node and command before anything is changed. The refusal names `skyfacet site convert`, which copies the users, observations, models and runs
into a new catalog and store (`state/conversion.py`). It only reads the originals, so that no failure of its own can harm them.
Chunks keep their indices, because predictions and selections rely on those. The simulator cuts its chunks differently now, so a streamed
simulation and its predictions are left behind, and named. What 30df955 wrote is read as it is.

**Test.** `tests/state/test_conversion.py` converts a home that 748e812 wrote. Its images, gains and predictions are exported bit for bit as that version exported them.
`tests/state/test_earlier_homes.py` opens a home of 30df955, with finished, paused and queued runs, an unfinished ingest and an exported set.

**Cost.** The catalog has a new key, `format`. A conversion needs room for a second copy, and reads and writes every object once, in one process.

**Review.** An independent review converted a home of 748e812 with real sets of several windows and Stokes parameters, 4,200 chunks pushed without contents, combined observations, a branch, a reused name,
and cancelled and paused runs. It killed the command three times on the way. Every image, gain and prediction that it exported was bit for bit as before, new images agreed to 1.5e-7, and no file of the original changed.
It found two ways in which a copy that lacked something was called whole, so that its owner might have deleted the original. What a later version had added to the old home, or a torn record, was left out in silence.
So was what a cluster that was still running added meanwhile. The first is now named, and the second keeps the copy from being finished: see
`test_what_a_later_version_added_to_the_home_is_named` and `test_a_copy_is_not_called_whole_if_the_old_cluster_added_to_the_original`.
