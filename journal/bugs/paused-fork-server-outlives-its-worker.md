# A paused fork server outlived its worker

State: fixed.

**How it showed.** A test pauses every process under a command that is cleaning, and then kills the command. On a busy machine the fork server of the minor cycles stayed behind, paused, in one of about ten tries.

**Cause.** It ended only by reading the end of its socket. The kernel wakes a paused group of processes when it is orphaned, which hid this. But it probably missed one that had yet to take its SIGSTOP.
The signal at a parent's death had not been used because it comes when the starting *thread* ends, and a fork server is started by whichever thread first needs it.

**Fix.** A thread of its own starts the server with that signal, and waits for it.

**Test.** `tests/test_killable.py::test_a_server_dies_with_its_caller_even_if_it_reads_no_end_of_file`.
