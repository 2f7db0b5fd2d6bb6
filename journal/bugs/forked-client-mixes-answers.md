# A client that a forked process inherited returned others' answers

Scripts: `forked-client-mixes-answers`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A script made a client, and then read predicted chunks in a `multiprocessing.Pool`. In 7 of 42 reads it got another chunk, with no error.

**Cause.** The children shared the parent's open sockets, and each read whichever answer came.

**Fix.** After a fork, every connection in the child drops its sockets and its lock, and opens its own.

**Test.** `tests/client/test_connection.py::test_a_forked_process_does_not_use_its_parents_socket`

**Cost.** None.
