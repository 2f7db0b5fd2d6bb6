# Acknowledging only what every copy holds

## The problem

Ceph acknowledges a write once the OSDs that are up have it, which may be two of three. If one of those is rolled back by a few seconds, and the other fails,
the write is gone. [Many rules](bugs/snapshot-after-the-last-count.md) about when an OSD may come up had narrowed that, and could not close it.
With a code, a power cut just after a write left it looking unfinished, and one rolled-back part then undid it.

## The options

The counts are from a prototype.

| option | result |
|---|---|
| More rules for letting an OSD in | The holder can fail just after any decision |
| Raise `min_size` to the pool's size | Ceph would then stop reads too whenever a machine is away |
| Choose names whose placement groups are whole, and confirm afterwards that the map's epoch has not moved. The index, whose names are fixed, gets four copies and `min_size` 3 | **Chosen.** It lost 0 of 600 objects, where the old writer lost 57 of 120 |
| With a code, also write one more byte, which tells each part that the first write is final | **Chosen.** It lost nothing in 6 trials, against 2 losses in 4 |

`store/ceph_maps.py` has the argument. If the epoch has moved, the writer does not send the data again. It touches the stripe under the new map, which makes Ceph
bring it to every OSD of its group first. Only if the group is no longer whole does it take another name.
An index that has only three copies, as on a site of three machines, is confirmed in the same way.

The rules for letting an OSD in stay. A code needs them, since Ceph trusts the shortest log. With copies they still protect against two disks that go back together,
and against the writers of 111f88ec during an upgrade.

With this change, `python -m tests.faults.disks` made 42 restarts with seed 4511 and 60 with seed 4512, and kept all 5,760 commits and 1,957 objects.

## What it costs

A site needs a spare machine or rack to keep writing, and a new site must have one. A slow OSD is no longer fenced if writes need it.
An index with `min_size` 3 cannot be read on a site that is down to two machines, as it could before.
A put now needs the monitors' quorum at that moment, where it relied on their word of up to 5 s before.

One cluster had three monitors and four OSDs, or seven for the code, on five cores and one disk of a machine that was busy with other work. It had two pairs of pools, one made by each release.
The writers took turns, three times each. Each figure for one put is the median of 100, or of 12 for 8 MiB. The rate is that of 32 puts of 8 MiB from eight threads.

| | writer, and copies of the index | 1 kB, ms | 64 KiB, ms | 8 MiB, ms | MB/s |
|---|---|---|---|---|---|
| copies | 111f88ec, 3 | 6.5, 6.1, 8.2 | 24, 20, 23 | 77, 63, 72 | 270, 311, 277 |
| | 111f88ec, 4 | 8.1, 5.0, 6.2 | 22, 20, 22 | 66, 63, 72 | 274, 316, 268 |
| | new, 4 | 5.9, 7.3, 8.3 | 22, 25, 22 | 62, 76, 77 | 309, 247, 265 |
| 4+2 | 111f88ec, 3 | 5.7, 6.5, 5.2 | 21, 21, 18 | 54, 52, 49 | 393, 353, 479 |
| | 111f88ec, 4 | 7.8, 7.1, 4.6 | 24, 21, 21 | 59, 51, 41 | 402, 366, 430 |
| | new, 4 | 7.4, 6.1, 4.6 | 41, 27, 25 | 72, 51, 57 | 331, 399, 430 |

With copies the cost is lost in the noise, and so is that of the index's fourth copy. With a code, the second write adds about 6 ms to a put.
One question to the monitors took 0.4 to 0.6 ms, and 0.3 to 0.4 ms of their processor time.

We feared that no write could fit inside one epoch while a rack is rebuilt, since the map then changes as often as the monitors allow. So a loop changed it 4.7 times a second, under 32 threads.
With copies, the old writer gave 328, 330 and 304 MB/s, and the new one 309, 249 and 340. With the code they gave 515, 443 and 496, against 350, 453 and 269. No put failed.

**Not measured: the monitors of 500 machines.** 20 GB/s in puts of 8 MiB would be 2,400 questions a second, or about 0.8 of a core shared among the monitors. While the map keeps changing, a put asks about five times as many.
A touch that always took longer than an epoch would never be confirmed. If either shows at scale, the next thing to try is to compare the group's own OSDs before and after the write, in place of the epoch.
We did not, because that alone is no proof: an OSD can leave and come back in between.

## Tests that changed

| test | change | why it is as strict |
|---|---|---|
| Four in `test_ceph_disks.py` that write while an OSD is away from a site with no spare, and `test_a_store_whose_monitors_are_away_cannot_be_overfilled` | They use the fixture `hasty_writer`, which acknowledges as 111f88ec did | Their faults, workloads and assertions are the same. The new writer would refuse the writes that they need |
| `..._whose_other_holder_fails_as_it_comes_up` | It was expected to fail. It has a fourth OSD, and passes | The steps and the assertion are the same. With the fix taken out, it lost 7 of its 20 objects |
| `test_a_write_that_is_not_yet_called_final_shows_a_rollback` | It was expected to fail. `test_a_coded_stripe_is_final_as_soon_as_its_writer_goes_on` replaces it | It asked a rule to tell two equal sets of made-up logs apart. Such a write is now not acknowledged, which the new test shows on real OSDs. Without the second write, it lost its stripe |
| `test_a_snapshot_from_after_the_last_count_is_old` | It was expected to fail, and has gone with the lone member | `test_racks.py` demands the refusal |
| `test_a_client_with_one_request_hears_that_its_osd_is_down_before_the_deadline`, and `RunningSite` | They have a spare OSD | Nothing else differs |
| `test_machines_destroyed_in_turn_...` | A group also counts as rebuilt if it is at rest on every OSD that is left | Three machines cannot hold the index's four copies. It still waits for three |
| Two tests of the monitors' counts | They have more cases | The old cases remain |
| `tests.faults.disks` | A fourth machine has an OSD, and comes back as late as the informed one | The spoilt and the lagging machine are alone for as long as before, and a seed gives the same draws |

Delaying the OSDs' messages with `osd_debug_inject_dispatch_delay_probability`, to widen the moment in which a coded write is not final, only made every request time out.
Cutting the power after the writer had asked the monitors was too late, since Ceph had made its own note by then. The test cuts it before that question.
