# An API that was out of files answered a submission with a bare 500

Scripts: `api-that-cannot-fork-answers-500`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** With its limit on open files reached, a node gave no sentence and no `Retry-After`.

**Cause.** Making the sockets for a child process was outside the code that reports such a failure.

**Fix.** It is inside, and the answer is 503.

**Test.** `tests/test_killable.py::test_a_process_that_is_out_of_files_says_to_try_again`

**Cost.** None.
