# A restored run that followed an ingest failed, if the ingest was open in the backup

Scripts: none. State: fixed.

Found by: an independent review of commit 32fe5b2d.

**How it showed.** The run had completed and been swept after the backup. Once the catalog was restored, it failed because its observation was incomplete.

**Cause.** [A run that lacks its objects](backup-omits-what-a-restored-run-needs.md) was always planned again as if its data were sealed.

**Fix.** If the ingest is still open, the run goes back to waiting for it, as when it was submitted, and makes its batches afresh. Taking a batch no longer forgets how many steps a run has abandoned.

**Test.** `tests/simulation/test_room.py::test_a_restored_follower_that_has_been_swept_begins_again`

**Cost.** None.
