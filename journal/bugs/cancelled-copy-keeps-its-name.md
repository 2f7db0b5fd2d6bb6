# With no service, a cancelled regrouping's name stayed taken

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** After `cancel`, `regroup --name copy` was refused however often it was tried.

**Cause.** A sweep frees the name. With no service, only a command that had workers and succeeded made one.

**Fix.** A command's own API frees such names before it answers. Every command that succeeds sweeps the runs that have ended, so a cancelled run's checkpoints go too.

**Test.** `tests/embedded/test_alone.py::test_a_cancelled_copys_name_is_free_for_the_next_command`

**Cost.** One more read of the catalog at the start and at the end of such a command.
