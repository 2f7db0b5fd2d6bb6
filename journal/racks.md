# Racks

## The problem

Every machine lay directly under the root of Ceph's map, so Ceph kept copies on different machines, but often in one rack. `crushtool` showed
what that means for 500 machines: losing 20 at once lost every copy of some data in 59% of random draws, and losing 40 always did.
Nor did anything keep two of three members, or monitors, out of one rack.

## The design

`[racks]` in the site's file names each rack's machines. `site/layout.py` refuses a file in which a rack has half of the voters, or in which there are fewer
racks than copies. `site prepare` makes Ceph's map agree with the file (`site/ceph_racks.py`). `site status` counts a placement group as whole only if its
OSDs are in different racks, so it fails until an existing site's data have moved.

| question | options | choice |
|---|---|---|
| How does an existing site gain racks? | One `osd crush move` for each machine, and then a new rule. Or one edit of the whole map | The edit. Each of 500 moves would remap data again, and a command that was cut short would leave half a tree. The edit names the map's version, so it cannot undo the joining of an OSD. The moves were not tried |
| How often may a rule draw? | Ceph's 50, or 100 for a code | 1,000. If a group needs every rack, and one rack has a twenty-fifth of the weight, 50 draws miss it in about one group of eight (computed). Tests with 125 and 205 machines in racks of 40 hold this |
| Who rebuilds a lost rack? | By default Ceph never gives up a whole rack | `mon_osd_down_out_subtree_limit=root` |
| May reads go on with a rack and a machine away? | Lower `min_size` | No: Ceph would then accept a write on one disk. `prepare` never lowers it |
| What does a node do with `--rack`? | | The leader prefers standbys in other racks, so that the loss of its own does not force a cold start |

Buckets keep their numbers in the edit, because Ceph's placement and the flags that hold an OSD down depend on them.
The code's profile still says `crush-failure-domain=host`, since Ceph will not change a profile that is in use. Only the rule matters.

`tests/site/test_racks.py` gives `crushtool` the edited map of 500 machines in racks of 40. Of 16,384 groups with three copies, four copies or a 4+2 code,
none has two OSDs in one rack, where the flat map has over 3,000 such groups. No machine has 1.5 times the mean load.

## The campaign

`python -m tests.faults.racks` gives nine storage machines and the nodes a network namespace each, and deals them to racks. Three racks have a member of etcd, and three a monitor.
Under the users of the other campaigns, a rack's links go down, its processes are killed and its disks are emptied. While it is away, every acknowledged commit and object must be read,
a new observation must be stored and imaged, and Ceph must rebuild the data. Then the rack comes back empty, and the next goes once `site status` succeeds.

In the first two runs, 111f88ec made the site without racks, and its node stored and imaged an observation. The machines were upgraded one at a time, and the site gained its racks under load, in under 20 s.
That first observation gave the same image at the end. These runs had five cores, shared with other tests, and `--no-audit`. The data were small, so the times say nothing about rebuilding terabytes.
Ceph waits 30 s before it rebuilds.

| seed | site | racks lost | seconds until five more puts and commits | until a new image | until rebuilt | chunks acknowledged | runs complete | direct commits, and objects | lost, or wrong |
|---|---|---|---|---|---|---|---|---|---|
| 4501 | four racks, copies | 4 | 7 to 8 | 21 to 26 | 40 to 43 | 1,274 | 35 | 1,458 and 994 | none |
| 4502 | seven racks, 4+2 | 7 | 7 to 10 | 16 to 28 | 38 to 65 | 2,201 | 58 | 3,219 and 1,810 | none |
| 4503 | seven racks from the start, 4+2, `--another` | 3 | 67, or see below | 94 | 98 | 420 | 10 | 1,254 and 546 | none |

With `--another`, a machine of a second rack also loses its power for 20 s. We guessed wrong about that case: the first form of the check demanded that work went on as soon as that machine was back.
With seed 4503 it and the rack each had a member, and a member that restarts waits for all its peers to vouch for its disk. So the catalog waited for the rack's replacement, as the runbook says, and the run was stopped.
Ceph had rebuilt everything meanwhile. The check now demands progress only if the machine and the rack have no voters of one kind, and always demands that nothing is lost. It was run again with the same seed, and two of its three faults were of that kind.

**One run failed its deadline.** Seed 4504 had four racks, `--another` and the audit's users too, on the same five cores, beside another campaign, while the whole machine had six times as many runnable processes as cores.
Nothing was lost, and the worst error was 1.7e-7. But four self-calibrations had not ended 300 s after the last fault. The two older ones had reached 58% and 65%, and all four had advanced steadily.
That looked like a lack of processors. To test that, it was run once more, unchanged, on a machine with about one runnable process for each core. Every run then ended in time, and all 1,931 commits and 1,392 objects were kept.

Its self-calibrations could now be judged, and two restored images were 6 and 7% from what the judge expected. The survey had put two sources on the edge into the gains, and restoring adds those, as the guide says. The judge did not.
It now adds them from the gains that it read over HTTP, and with the same record and the same tolerance the worst error of a restored image is 5.8e-8.
