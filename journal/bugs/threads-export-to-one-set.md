# Two threads could export to one set at once

Scripts: `threads-export-to-one-set`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** In 11 of 125 trials two threads got in together, and one failed. Once casacore aborted the process. No set was seen to be damaged, but one thread could have deleted the other's files.

**Cause.** Each looked whether this process had the set open, and opened it later. Casacore's locks do not exclude a process from itself.

**Fix.** A thread claims the set's path in one step, and the other is refused as promised.

**Test.** `tests/formats/test_ms_swap.py::test_of_two_threads_that_find_a_set_closed_only_one_may_write`

**Cost.** None.
