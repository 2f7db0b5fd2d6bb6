# A test asked Ceph's monitors once, while they might be electing a leader

Scripts: none. State: fixed, in the test.

Found by: the full suite, on a busy machine.

**How it showed.** `test_a_monitor_that_is_replaced_may_have_another_address` wiped one of three monitors, and its own `mon set-addrs` then got no answer in 20 s.

**Cause.** The failure was not reproduced. In eight trials on four crowded cores, with the client's log on, the command was answered at once. Those trials show this:

- A session with the dead monitor is not the cause. Two of the trials that were read had one, and it moved to a live monitor within 20 ms.
- The monitors answer the command some milliseconds before they commit it, and a new map of monitors starts an election.
- With one of three gone, an election needs both of the others, and a stall of 3 s in either starts another. They answer nothing meanwhile. That is the likely cause.

The test also took the answer for the change, which an election can lose. It would then have passed without testing anything.
And its earlier address was 192.0.2.1, which is reserved for documentation, but is the gateway of some test machines. So the monitors called a host that was not the test's.

The product does not share the fault. A monitor's launcher tries again after any `OSError`, and reads the map before it goes on.

**Fix.** The test sends the command until the map shows the address, which is now on its own loopback network. At the end it also demands the right address in the map.
`Ceph.through_elections` repeats a command that timed out. The other tests that ask just after a monitor has left or joined now use it, in `test_ceph_disks.py`, `test_five_voters.py` and `test_growth.py`. No assertion of theirs has changed.

**Test.** `tests/site/test_ceph_disks.py::test_a_monitor_that_is_replaced_may_have_another_address`

**Cost.** None.
