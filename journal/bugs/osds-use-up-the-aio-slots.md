# An OSD could not start beside many others, and blamed its disk

Scripts: none, since it was found by a run of the whole suite on a busy machine. State: fixed.

Found by: the project's own tests.

**How it showed.** Two tests in `tests/site/test_ceph.py` gave up waiting for a new OSD. The logs of both OSDs had `io_setup(2) failed with EAGAIN`, within the same second, and
each launcher then said that the disk had no room.

**Cause.** Each OSD reserved two queues of 1,024 of the kernel's slots for asynchronous I/O. All programs share those, and there are 65,536 by default, so at most 32 OSDs could run on a machine.
A site starts a failed launcher again, but the tests do not.

**Fix.** A launcher gives each queue a 64th of the slots that are free, but at most Ceph's 1,024 and at least 128. By arithmetic, about 90 OSDs then fit. Both tests passed with the depth forced to 128, at which
an OSD was measured to hold 256 slots. When formatting fails, the launcher also points to Ceph's own errors.

**Test.** `tests/site/test_ceph_queues.py::test_fifteen_sites_of_six_osds_fit_on_one_machine`

**Cost.** Speed: where other programs hold slots, an OSD has shorter queues. The effect was not measured. One with a machine to itself is unchanged.
