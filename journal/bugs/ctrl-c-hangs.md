# Ctrl-C could hang a command that had no service

Scripts: none. State: fixed.

Found by: an independent review.

**How it showed.** Of about 35 presses of Ctrl-C in an independent review, one hung for over 30 s. The command was waiting for its own API's thread, which was waiting on an import. Another ended in a segmentation fault.

**Cause.** The command waited for that thread with no limit. An import that Ctrl-C interrupts can leave a lock held, which the thread then never gets.

**Fix.** After Ctrl-C, the thread is waited for during 5 s, and the command then ends without it. Once it has unwound, it leaves by `os._exit`. So Python's shutdown neither waits for any other stuck thread, nor unloads native modules under a running one.

**Test.** `tests/service/test_server.py::test_ctrl_c_ends_a_command_though_its_servers_thread_is_stuck`, and `tests/cli/test_interruption.py`. Of 24 presses at random moments of simulations and cleans with no service, all ended with code 130, within 1.1 s.

**Cost.** None.

**The segmentation fault.** That shutdown is its likeliest cause, but this is not proved. It left no trace, and we could not make it happen again. We pressed Ctrl-C at a random moment of 119 simulations and 118 ingests, with Python's fault handler on, and none crashed or hung. We also suspected a native module that is interrupted while it loads. So we raised the interrupt at each of the first twelve calls of Python that each of 42 such modules makes as it loads, which is 160 places, and none crashed.
So no test shows it: an expected failure would have to plant a crash of its own.
A command that is killed at any moment harms no data, so it would cost only a wrong exit code.
