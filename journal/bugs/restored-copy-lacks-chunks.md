# After a restore, a regrouped copy was sealed without some of its chunks

Scripts: none. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** The catalog was restored to just before a regrouping's end, beside a store that had the copy's table but lacked one of its seven objects. A backup is like that if it listed `chunks/` before the run ended, and `table/` after.
The run failed, and its copy appeared as sealed, so its owner might have deleted the source.

**Cause.** The table was taken as proof that the chunks were there.

**Fix.** Every object in the table is asked for first. A copy that lacks one is discarded if its source is whole. Otherwise it is kept, since it may be all that is left, and `scrub` names what it lacks.

**Test.** `tests/state/test_regrouping.py::test_a_restored_copy_that_lacks_chunks_is_kept_only_if_its_source_does_too`.

**Cost.** One request for each object of such a copy. The objects are not read, so one that the backup cut short is found only by `verify` or `scrub --read-all`.
