# A user's choice of names for options stopped every scrub, and kept a deleted run's objects

Scripts: `state/recipe-breaks-sweep-and-scrub`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After one run on an observation whose recipe had the options `key`, `size` and `checksum`, `scrub` ended in a traceback. The run's objects outlived its deletion.

**Cause.** `refs_in` took any dict with those keys for a reference to an object.

**Fix.** It does so only within a step's operation, and only if the types match. A scrub reports an error in one thing and goes on.

**Test.** `tests/state/test_scrub.py::test_a_users_options_are_not_taken_for_an_object`

**Cost.** None.
