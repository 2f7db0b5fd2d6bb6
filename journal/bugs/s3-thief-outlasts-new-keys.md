# A thief of the S3 key kept the store after the keys were replaced

Scripts: `s3-thief-outlasts-new-keys`, `restore-brings-back-a-thiefs-policy`, `repair-after-restore-trips-on-ready`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** With a stolen S3 key, one request gave SeaweedFS's bucket a public policy. After every key had been replaced, a request with no credential could still read new observations.

**Cause.** SeaweedFS keeps its settings in etcd, where they outlive the keys, and `prepare` left them as they were. The S3 key could also set an ACL, a lifecycle, encryption, versioning,
object locks, a quota, and a policy that denied its own removal. It could make further buckets, but no identities. The site's certificate could add identities, and rules for paths, such as a time to live.

**Fix.** `site prepare` overwrites each bucket's entry with that of a new bucket, which removes all of its settings without naming them. It deletes all stored identities,
and the rules for paths if any is not its own. It works through every filer, since a gateway hears only of its own filer's changes. The steps for the S3 key now include `prepare`.

**Test.** `tests/site/test_seaweed_settings.py`

**Cost.** `prepare` also removes settings and identities that an operator made on purpose, in every bucket of the site's SeaweedFS. It runs `weed shell` once more for each bucket and gateway.

**What is left.** If objects were written or deleted under a thief's versioning, that is only suspended, since they would otherwise vanish or come back. Old versions then take up room
until the store is copied into a new bucket. `prepare` cannot undo what a thief did to the objects themselves: run `skyfacet scrub --read-all`.

**Review.** An independent tester of the fixes showed that restoring a backup from the time of the theft brought the policy back. `site repair --after-restore` now resets the settings too, though it does not try the bucket as `prepare` does, which failed if the bucket had been emptied since the backup: `test_no_policy_outlives_the_repair_after_a_restore`.
