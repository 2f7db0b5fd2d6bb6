# Two users' slow uploads stopped all others

Scripts: `security/two-users-stop-every-ingest`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** None of 38 tries of one small chunk got in.

**Cause.** Each of two users could reserve half of the memory for uploads, for as long as a slow body took.

**Fix.** When a user who holds nothing has waited in vain, slow transfers of those who hold at least twice as much are ended to
make room. Downloads follow the same rule.

**Test.** `tests/service/test_fair_turns.py::test_two_slow_uploads_make_way_for_a_user_who_holds_nothing`

**Cost.** When the budget is full, a transfer that has lasted over a second may be ended, and must be repeated. A newcomer's
transfer of over half a share could still be kept waiting, until [budgets gave turns](five-users-hold-every-place.md).
