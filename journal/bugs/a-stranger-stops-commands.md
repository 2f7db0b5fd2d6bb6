# Another account could stop the commands of a user who runs no service

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** Another account made a very deep tree, or a named pipe, in `/dev/shm` under the prefix of a home's sockets. Each job of that home then failed or hung.

**Cause.** A command removed every match of that prefix, whoever owned it.

**Fix.** It removes only the user's own folders. That costs nothing.

**Test.** `tests/embedded/test_alone.py::test_another_accounts_folder_of_sockets_is_left_alone`
