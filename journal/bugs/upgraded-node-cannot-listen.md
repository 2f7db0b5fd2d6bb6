# For a minute after an upgrade, a node could not take its port

Scripts: `upgraded-node-cannot-listen`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** If a client had been connected when a node of 30df955 stopped, the new node exited with "Address already in use".

**Cause.** [The new way to reserve a port](squatted-port-gets-the-token.md) conflicts with the closed connections of a server that did not use it, which Linux keeps for a minute.

**Fix.** If nobody listens on the port, the node waits for those to go.

**Test.** `tests/node/test_local_strangers.py::test_the_closed_connections_of_an_earlier_server_are_waited_out`

**Cost.** That one start can take a minute.
