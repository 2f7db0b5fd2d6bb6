# What a sender had declared to 30df955 could not be mended

Scripts: `last-releases-ingest-cannot-be-mended`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** The store lost `senders/` of an observation that 30df955 had ingested. Ingesting the file again failed.

**Cause.** The lost object is known by its checksum, and no form that was tried lacked all the fields that have been added since.

**Fix.** That release's form is tried too.

**Test.** `tests/client/test_reuse.py::test_what_an_earlier_version_accepted_is_still_read_and_can_be_mended`

**Cost.** None.
