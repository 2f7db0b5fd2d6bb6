# Four silent nodes at the head of the list stopped a client, although others answered

Scripts: `four-silent-nodes-stop-a-client`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With the first four of six nodes paused, every command failed after 46 s, and never asked the fifth.

**Cause.** The client took the nodes in order, and doubled its wait each time, because a silent node looks like a slow request.

**Fix.** After a timeout, the client asks up to 16 other nodes at once for a sign of life, and goes to the first that gives one. A wait for each node by itself was rejected, since a slow request would then time out on every node in turn.

**Test.** `tests/client/test_connection.py::test_many_paused_nodes_in_a_row_cost_the_wait_for_one`

**Cost.** Up to 16 small requests after each timeout, and up to 2 s if none is answered.
