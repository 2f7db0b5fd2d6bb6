# Shards sealed an observation with parts of two versions of a file

Scripts: `files/shards-mix-two-versions`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A set was flagged between `--shard 0/2` and `--shard 1/2`, and the image was that of neither version.

**Cause.** Shards shared only a fingerprint, which samples a small part of a large set.

**Fix.** A declaration carries the version of its files, and the first is kept. A shard that sees another version is
refused. An ingest without `--shard` compares every chunk that is there, so it needs no version, and can finish any
ingest.

**Test.** `tests/client/test_reuse.py::test_shards_send_one_version_of_their_files`

**Cost.** Declarations have the new field `version`. Shards cannot read separate copies of the files, and an ingest that
was begun before this fix must be finished without `--shard`.
