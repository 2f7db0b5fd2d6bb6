# Under `ulimit -v`, a command with no service never ended

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** With 4 GiB of addresses for each process, a tiny invert printed nothing for 90 s. Every gridder died at birth, and was forked again.

**Cause.** A gridder mapped up to 4.6 GiB of addresses in advance, and the caps were taken from the machine's memory alone.

**Fix.** Under such a limit nothing is mapped in advance, and no derived cap is more than the limit leaves. A limit under 2 GiB is refused at once, by name, if the command needs workers. At first every command was refused, as an independent review found. A worker that cannot start for any other reason tells the command why, and the third ends it.

**Test.** `tests/embedded/test_alone.py::test_closed_streams_and_a_limit_on_addresses_change_no_image` and the two after it

**Cost.** Under a limit, a gridder's buffers move as they grow.
