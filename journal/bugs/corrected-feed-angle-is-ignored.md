# A job on a file ignored corrections to its feeds and antennas

Script: `corrected-feed-angle-is-ignored`. State: partly fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** After `RECEPTOR_ANGLE` was corrected by 90 degrees, a job used the set's earlier ingest, and `--parang` gave Q and U the wrong sign. Edits of `MOUNT` and `POSITION` were ignored too.

**Cause.** The site and the feeds' angle were kept out of the fingerprint, so that older ingests could be resumed, and nothing else compared them.

**Fix.** A job compares both with those of the stored observation, and ingests anew if they differ. A repeated or resumed `ingest --name` says that they have changed.
Putting them in the file's version would have been simpler, but would have made every file be ingested again after the upgrade, and stopped shards that were under way.

**Test.** `tests/cli/test_one_command.py::test_a_file_is_ingested_again_once_its_feeds_or_antennas_have_been_corrected`

**Cost.** One more request when an ingest is used again. A file that 111f88ec ingested has no stored site, and so is ingested once more.

**Not covered.** An edit of `INTERVAL` alone is still not noticed if that column has a storage file of its own.
`tests/cli/test_one_command.py::test_a_file_is_ingested_again_once_its_intervals_have_been_corrected` shows it, as an expected failure.
