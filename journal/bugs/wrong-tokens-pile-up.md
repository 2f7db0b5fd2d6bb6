# Requests with wrong tokens filled an API's memory

Scripts: `security/wrong-tokens-pile-up`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A stranger with one connection at a time grew an API by 2 GB in 20 s.

**Cause.** A request stayed in the queue for a look-up of its token after its connection had closed.

**Fix.** It leaves the queue with its connection, so the limit on connections bounds the queue too.

**Test.** `tests/service/test_fair_turns.py::test_a_wrong_token_does_not_wait_once_its_connection_has_closed`

**Cost.** None.
