# Preparing SeaweedFS a second time ended in a traceback

Scripts: `seaweed-prepared-twice`, `seaweed-prepare-fails-a-second-time`. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** A second `skyfacet site prepare` ended in a traceback at `s3.bucket.create`. So a first one that was cut short just after that step could never be finished.

**Cause.** The bucket was made without looking for it.

**Fix.** A bucket that exists is given its settings, and the command then says in one sentence that it existed. That is still a refusal, because a store on empty disks [must not use its old bucket](seaweed-site-cannot-be-restored-by-copy.md).

**Test.** `tests/site/test_backup.py::test_seaweed_is_restored_on_empty_disks_into_a_new_bucket`.

**Cost.** None.
