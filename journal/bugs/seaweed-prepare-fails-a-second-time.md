# Preparing SeaweedFS a second time ended in a traceback

Scripts: `seaweed-prepare-fails-a-second-time`. State: closed, with the launcher.

Found by: an independent tester of the operator's tools.

**How it showed.** The steps for leaked keys in SECURITY.md run `skyfacet site prepare` again, which ended in a traceback at `s3.bucket.create`. A first one that was cut short just after that step could never be finished either.

**Cause.** The bucket was made without looking for it.

**Fix.** A bucket that exists is only given its settings. One whose names have outlived its disks is refused in a sentence, since a restore [must not use it](seaweed-site-cannot-be-restored-by-copy.md).

**Test.** `tests/site/test_backup.py::test_seaweed_is_restored_on_empty_disks_into_a_new_bucket`.

**Cost.** None.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
