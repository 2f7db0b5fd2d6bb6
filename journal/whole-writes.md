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

## What it costs

A site needs a spare machine or rack to keep writing, and a new site must have one. A slow OSD is no longer fenced if writes need it.
A put now needs the monitors' quorum at that moment, where it relied on their word of up to 5 s before.

## Tests that changed

| test | change | why it is as strict |
|---|---|---|
| Four in `test_ceph_disks.py` that write while an OSD is away from a site with no spare, and `test_a_store_whose_monitors_are_away_cannot_be_overfilled` | They use the fixture `hasty_writer`, which acknowledges as 111f88ec did | Their faults, workloads and assertions are the same. The new writer would refuse the writes that they need |
| `..._whose_other_holder_fails_as_it_comes_up` | It was expected to fail. It has a fourth OSD, and passes | The steps and the assertion are the same |
| `test_a_write_that_is_not_yet_called_final_shows_a_rollback` | It was expected to fail. `test_a_coded_stripe_is_final_as_soon_as_its_writer_goes_on` replaces it | It asked a rule to tell two equal sets of made-up logs apart. Such a write is now not acknowledged, which the new test shows on real OSDs |
| `test_a_snapshot_from_after_the_last_count_is_old` | It was expected to fail, and has gone with the lone member | `test_racks.py` demands the refusal |
| `test_a_client_with_one_request_hears_that_its_osd_is_down_before_the_deadline`, and `RunningSite` | They have a spare OSD | Nothing else differs |
| `test_machines_destroyed_in_turn_...` | A group also counts as rebuilt if it is at rest on every OSD that is left | Three machines cannot hold the index's four copies. It still waits for three |
| Two tests of the monitors' counts | They have more cases | The old cases remain |
| `tests.faults.disks` | A fourth machine has an OSD, and comes back as late as the informed one | The spoilt and the lagging machine are alone for as long as before, and a seed gives the same draws |

Delaying the OSDs' messages with `osd_debug_inject_dispatch_delay_probability`, to widen the moment in which a coded write is not final, only made every request time out.
