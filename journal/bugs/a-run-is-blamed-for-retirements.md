# A run was blamed for workers that the cluster had retired

Scripts: `cluster/paused-gridders-fail-a-sound-run`. State: fixed.

Found by: an independent tester.

**How it showed.** Six gridders were paused, each as it began to compute, and a sound run failed with "Its gridder dies, perhaps for lack of memory". On 38 machines with slow links, a run was suspended five times for "repeated worker crashes", and lost its unsaved work each time. No process had crashed in either case.

**Cause.** Every lost worker counted against its work, unless one of several excuses applied. A retirement for silence had none, and neither had SIGTERM, which Ray turned into an ordinary exit.

**Fix.** The burden of proof is turned round. A lost worker's work is sent elsewhere at once, and the loss can count only against its node. The coordinator remembers what the worker was doing, and blames that only if the supervisor then reports the process as crashed (`node/crashes.py`):
it ended by a fault or with a status of its own, passed its cap, or was killed while the kernel was killing for memory. That replaces the count of outside kills. Workers now leave SIGTERM and SIGINT to the kernel.

At first nothing else was blamed, and `test_a_unit_that_hangs_by_itself_still_fails_its_run` rightly failed. So a call that misses its deadline of over ten minutes counts too, if the worker then answers that it is not waiting for the store.

**What remains.** Before Linux 6.15, on a machine that forbids `ptrace`, the supervisor cannot learn how a worker ended. An end that it did not cause then counts as a crash, or a run that does crash its workers would be tried for ever.

**Test.** `tests/simulation/test_sick_nodes.py::test_a_run_is_not_blamed_if_its_worker_is_struck_whenever_it_starts`, for both roles, killed and paused. Simulated processes now have an exit status, so the real watch runs there. `tests/node/test_crashes.py` uses real processes and signals.

**Cost.** A run that crashes its workers is quarantined about a second later, or up to five among a thousand nodes. Work that silences its whole worker every time, as by holding the GIL, no longer fails its run: it is tried until it is cancelled, and its status says that it stands still.
