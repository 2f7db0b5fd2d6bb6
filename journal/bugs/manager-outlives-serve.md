# Ceph's manager outlived `serve`

Scripts: none. State: fixed.

Found by: not recorded.

**How it showed.** A manager was once found running after `serve` had ended. The earlier fix covered only a `serve` that is stopped in good order.

**Cause.** A manager that is deposed executes itself afresh from another thread, which lacks the request to be killed with its parent. After `ceph mgr fail` it outlived a killed parent.

**Fix.** Its launcher stays beside it, is sent SIGTERM when `serve` ends in any way, and kills it. A launcher that is itself killed outright can still leave a deposed manager behind.

**Test.** `tests/site/test_ceph.py::test_a_manager_that_was_deposed_does_not_outlive_a_serve_that_is_killed`. The crash at exit after using Ceph, which was fixed
earlier, now has a test of its original fault too: `tests/store/test_ceph_store.py::test_cephs_threads_do_not_crash_a_process_that_is_slow_to_exit`.
So does `verify` giving up on a large run: `tests/client/test_connection.py::test_verifying_a_large_run_is_given_the_time_to_read_it`.

**Cost.** One more Python process on each monitor's machine.
