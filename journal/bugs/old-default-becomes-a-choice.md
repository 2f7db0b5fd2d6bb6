# After an upgrade, an old default counted as the user's choice

Scripts: none. State: fixed.

Found by: an independent review of commit 54157aa3.

**How it showed.** Repeating the submission of a self-calibration that 61a1122a had accepted got 409. When that run began again, `min_baselines=4` bound its refinements, which it had not done.

**Cause.** A stored request has its defaults filled in, and [that default changed](refinements-ignore-reference-and-min-baselines.md).

**Fix.** `service/stored_requests.py` reads a request of format 4 in today's terms.

**Test.** `tests/service/test_stored_requests.py::test_a_default_of_the_last_release_is_not_taken_for_the_users_choice`

**Cost.** Two requests with one id count as the same if one has `min_baselines=4` and the other has none, since an old client always sends it.
