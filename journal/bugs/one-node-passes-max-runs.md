# One node let a user pass --max-runs

Scripts: none. State: fixed.

Found by: an independent review of commit 54157aa3.

**How it showed.** A user with `--max-runs 1` who submitted several runs at once had two accepted.

**Cause.** The queue was counted before planning, and not at the commit. The check of `--max-bytes` had a shorter gap of the same kind.

**Fix.** A node counts again after planning, and checks and commits one user's runs one at a time.

**Test.** `tests/service/test_users.py::test_runs_that_are_planned_at_once_do_not_pass_their_owners_limit`

**Cost.** One more reading of the queue for each run of a user who has a limit.
