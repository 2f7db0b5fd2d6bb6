# One of two jobs that were started together on a new file failed

Scripts: `files/two-commands-one-file`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** It ended with "The name ... is already used", about a name that the user never chose.

**Cause.** The job looked for the observation and then ingested it, and the other could seal it in between.

**Fix.** After such a conflict the job looks again.

**Test.** `tests/cli/test_names.py::test_a_job_uses_the_ingest_that_another_has_just_sealed`

**Cost.** None.
