# `delete --older-than` deleted an observation that had just been sealed

Scripts: `older-than-takes-a-new-seal`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** An ingest that had been opened long ago was sealed while the command was deleting other things. The command deleted it 1.4 s later. `--dry-run` also named every old open ingest.

**Cause.** The command makes its list once, and an open ingest is dated by its opening. Only the service's refusal to delete an open ingest kept it, and that ended with the seal.

**Fix.** Only sealed observations have an age.

**Test.** `tests/cli/test_wrong_clocks.py::test_an_old_ingest_that_is_sealed_during_the_command_is_kept`

**Cost.** None.
