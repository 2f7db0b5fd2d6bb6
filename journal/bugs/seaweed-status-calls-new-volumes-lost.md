# During an ingest, `site status` and `site repair` called SeaweedFS's new volumes lost

Scripts: `seaweed-status-calls-new-volumes-lost`. State: closed, with the launcher.

Found by: an independent tester of the SeaweedFS fixes.

**How it showed.** On a sound site that took an ingest, both commands exited 1, and said that no server had six volumes. It was a regression of 1472626.

**Cause.** The survey asked the servers for their volumes before it listed the objects. A volume that was made in between seemed to have no copy, or too few.

**Fix.** The survey already asked again at its end. A volume that has gained a copy by then is surveyed once more. All its copies exist by that time, since a name has led to it.

**Test.** `tests/store/test_seaweed_repair.py::test_a_volume_that_is_made_during_a_survey_is_surveyed_too`

**Cost.** If a volume is made meanwhile, the objects are listed twice. Only that volume's copies are asked again.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
