# A job on a file ignored corrections to its feeds and antennas

Script: `corrected-feed-angle-is-ignored`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** After `RECEPTOR_ANGLE` was corrected by 90 degrees, a job used the set's earlier ingest, and `--parang` gave Q and U the wrong sign. Edits of `MOUNT` and `POSITION` were ignored too, and so were those of an `INTERVAL` with a storage file of its own.

**Cause.** The site, the feeds' angle and the dumps' lengths were kept out of the fingerprint, so that older ingests could be resumed, and nothing else compared them.

**Fix.** An ingest stores only chunks and a description. The columns' stamps cover the chunks. A job now compares the whole description with the stored one, and ingests anew if they differ.
No list of fields is kept, so a new one cannot be forgotten, as `INTERVAL` was by a first fix. A repeated or resumed `ingest --name`, or the shard that seals, says that they have changed.
Putting them in the file's version would have been simpler, but would have made every file be ingested again after the upgrade, and stopped shards that were under way.

**Test.** `tests/cli/test_one_command.py::test_a_file_is_ingested_again_once_its_feeds_or_antennas_have_been_corrected`, and the test after it.

**Cost.** One more request when an ingest is used again. A file that 111f88ec ingested has no stored site, and so is ingested once more.

An observation of several senders is never used again by a job on a file. It keeps what each sender first declared.
