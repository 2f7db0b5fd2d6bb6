# Listings and deletions waited ten seconds at a silent node

Script: `client-waits-ten-seconds`. State: fixed.

Found by: an independent review of commit 234499e2, in its record of clients' requests.

**How it showed.** Fifteen calls that are neither transfers nor submits left a paused node after 10 s, where the guide promises 3. Each then got its answer from another node. 61a1122a has it too.

**Cause.** They shared the submits' policy, because they too can take long.

**Fix.** They begin with 3 s, and keep their longer patience. Only submitting a run or a model begins with 10 s.

**Test.** `tests/client/test_connection.py::test_listings_and_commands_leave_a_silent_node_after_three_seconds`

**Cost.** The wait doubles with each try, so a listing that takes over 3 s is begun once or twice more than it was.
