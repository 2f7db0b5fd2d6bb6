# A job with `--weights-from SIGMA` reused an ingest by `WEIGHT`

Scripts: `weights-from-sigma-reuses-the-other-ingest`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After a plain `invert obs.ms`, the same job with that option gave the first image again, which was 1.2e-2 wrong.

**Cause.** A file's version did not say which column gave the weights. The two share a storage manager, and so their stamps, and the fingerprint reads only a sample of a large file.

**Fix.** The version says if it is `SIGMA`. An observation that 61a1122a named for a file may have been read either way, so a job also compares what that one records.

**Test.** `tests/client/test_reuse.py::test_a_version_changes_with_the_source_of_the_weights`, `tests/cli/test_names.py::test_an_observation_of_sigma_is_not_taken_for_one_of_weight`

**Cost.** One more request when an observation is reused.
