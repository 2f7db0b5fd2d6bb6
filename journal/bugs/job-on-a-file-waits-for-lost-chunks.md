# Repeating a job on a file did not send what the store had lost

Scripts: `job-on-a-file-waits-for-lost-chunks`, `job-on-a-file-mends-nothing-before-its-run`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** `invert obs.ms` had ingested the file, and the store then lost some of it. Repeating the command, as the runbook says, sent nothing, and its run waited for the lost object.

**Cause.** A sealed observation of the expected name was used unseen.

**Fix.** The command repeats the ingest once a refusal, or the run that it follows, names one of the observation's objects as lost or damaged. After a refusal it then begins again. An independent tester of the fixes showed that a first attempt had missed the refusals. One that is beyond mending is passed over, and the files are ingested under another name.

**Test.** `tests/cli/test_one_command.py::test_a_job_on_a_file_sends_again_what_the_store_has_lost`

**Cost.** One more small request. A run that has failed on a damaged chunk stays failed, and the next works. With `--detach`, nobody follows the run: repeat the command without it.

**The script.** With `restore` its job now completes, but it still prints BUG, because the scrub rightly goes on naming the old observation, of which nothing is left, until its owner deletes it.
