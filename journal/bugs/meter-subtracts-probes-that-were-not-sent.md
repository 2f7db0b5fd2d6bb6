# The journey's meter subtracted traffic that a busy site had not sent

Scripts: none. State: fixed, in the benchmark.

Found by: its test, on a machine with a load of 200.

**How it showed.** A push with three copies seemed to take 3.3 bytes a visibility on the wire, where it needs 26.

**Cause.** The meter subtracts the idle site's rate for as long as a leg lasts. That rate was 6.3 MB/s on four machines, beside a push of 105 MB. Nearly all of it was the probes by which Ceph's watchers time each other, and a starved watcher sends fewer.
The meter's own reading of etcd's metrics added 1.3 MB to each idle second, and none to a leg's. We blamed that first, and then the voters, and neither was enough.

**Fix.** The meter pauses the watchers, and leaves the voters out of the wire and the disks, as it did out of the CPU time. The idle rate is then 0.3 MB/s.
A push of 13.1 bytes a visibility now shows 26.4 on the wire and 39.7 on the disks. The figures in [the journal of uploads](../checking-uploads.md) are from before this, with 20 to 40 times the data.

**Test.** `tests/test_standing_benchmarks.py::test_the_journey_meters_three_copies_of_a_push`, which is unchanged.

**Cost.** None.
