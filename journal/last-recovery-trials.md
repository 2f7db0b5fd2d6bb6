# The last trials of recovery

These were made at 4f367bd, on virtual machines whose traffic passes through tunnels that use their own cores.

## Every fault, three times

Each job had a site of its own: five nodes of 4 cores, of which three could lead, and four OSDs, three of them with etcd and a monitor. One machine had all of these. A fault struck every 40 s and lasted 21 s.
Ceph's memory of earlier fences was cleared between trials. Every answer was right. The cells give the seconds added at 15%, 50% and 85% of the job.

| fault | invert of 11 to 15 s | predict of 6 to 7 s | ingest of 12 s |
|---|---|---|---|
| a worker machine is silent | 2.0, 5.7, 6.5 | 4.4, 3.7, 5.4 | 7.0, 3.4, 2.7 |
| its node crashes | -0.2, 3.0, 6.0 | 2.5, 3.0, none | 0.0, 1.2, 0.4 |
| its node is frozen | 4.2, 6.2, 6.1 | 6.1, 4.5, none | 3.8, 2.4, 4.1 |
| its link falls to 100 Mbit/s | 4.1, 6.2, 11.5 and 10.2 | 7.7, 1.7, 3.5 and 1.5 | 6.6, 4.0, 17.5 and 0.7 |
| the leader crashes | 2.3, 8.3, 7.5 | 7.6, 6.6, 8.9 | 0.1, -0.4, 0.6 |
| it is frozen | 1.7, 5.4, 10.8 | 5.0, 5.5, 9.1 | 2.4, 5.6, 2.9 |
| its clock jumps forward by an hour | 0.0, 2.3, 0.0 | 1.9, 0.5, none | 0.8, 0.0, 0.7 |
| a storage machine is silent | 4.1, 30.2, 7.5 | 5.5, 26.4, 6.7 | 6.3, 7.8, 6.8 |
| its disk falls to 20 operations a second | 8.1, 6.4, -0.3 and -0.3 | 5.1, 5.6, 5.4 and 2.1 | 4.7, 19.4, 13.4 and -0.3 |
| one machine leads Skyfacet, etcd and Ceph's monitors, holds part of the store, and is silent | 7.8, 9.3, 10.4 | 7.8, 7.0, 7.5 | 8.7, 10.3, 6.6 |
| that machine's disk is full | 1.9, 2.0, 4.1 | 0.5, 3.2, 1.0 | 0.9, -0.4, 2.5 |

**The machines' speeds drifted, which we had not allowed for.** The undisturbed runs came first, and ten minutes later some jobs with a fault were 4 s quicker than those. A fault timed for 85% would then have come after the end. So we stopped
before most of the late faults, and began a second series with new undisturbed runs. Its invert started late and missed two trials. A third series made those, and one that an overrun had displaced. Slow links and disks at 85% were thus tried twice, and the summary takes the worse.

Every figure is against the quickest job of its series that had no fault, or only a jump of the clock. That is up to 4.4 s less than the median which the benchmark uses, so these costs are on the high side, above all for the ingest's first series. "None" is a predict that ended before its fault.

**A silent storage machine twice stopped the store**, at two sites of three at the same point of the timetable. Two minutes before, the machine that led the monitors had come back from a partition. The other OSDs missed the silent one's heartbeats, and stopped
reporting that after 7 s, so Ceph seems to have marked it down. Yet requests went unanswered until the machine was back. The third site fenced its OSD after 4 s and lost little. A site with no faults showed no pause of the network. We did not find the cause. The next step is to repeat
that pair of faults with the monitors' log kept, and to look at the states of the placement groups. One guess, which we have not tested, is that the first machine's OSD had not yet caught up, which would leave some groups with only one usable copy.
[The pair has since been repeated](bugs/forgotten-fence-is-never-lifted.md) on one machine.

**A slow disk cost an ingest 19 and 13 s in two trials of four.** We did not find out why. A busy machine is allowed 30 slow probes unless one takes 3 s, which is the first suspect.

## Half an hour at full load

Five machines of 4 cores each ran a node and an OSD, and three ran etcd and a monitor too. Three clients ran 116 inverts, 134 predicts and 104 ingests. The processors were 73 to 87% busy, including 4 to 9% that their host took. Every answer was right.
No worker was retired, no link was called slow, no leader was replaced, and no OSD was fenced or marked down.

**But 25 passes moved a worker's four facets**, where the last such run had one. Thirteen were for a worker that held the pass back, and twelve for one whose small calculation took four times as long as the others'. They were on the three machines that were busiest, and that lost most to their host.
So those workers may really have been slow for some seconds. A move loses no work. Those inverts took 13.6 s against 12.5, and those predicts 12.1 s against 9.9, but we cannot tell how much of that was the move and how much its cause. Eight minutes on the same machines shortly before had no move.
The rule for the small calculation decides in about 2 s, and does not ask whether the pass is waiting. That is what we would change first.

## The cost of detection

On a site like that one, the timing of links, the quick pings, Ceph's probes and the gridders' logs were turned off in every other spell of 16 s. One invert ran in each spell. These machines became a quarter quicker meanwhile, so each pass is compared with its neighbours in time.

| data | passes with detection | slower by, with the standard error |
|---|---|---|
| generated | 10 | -1.2 ± 1.6% |
| stored | 11 | **6.2 ± 2.3%** |

The first had been about 5%, on machines of 2 cores. The second misses the aim of 3%, but has a flaw: the stored pass without detection always came just after the one with it, and may have found Ceph's caches warmer. The logs also shared a disk with the OSD. We did not separate these.

## A frozen leader among 48 nodes

Six machines of 8 cores each ran eight nodes. From submit to complete, an invert of 16.7 s took 6.7, 5.1 and 5.1 s longer. The new coordinator went on after 6 to 7 s each time, with all 49 facets.
