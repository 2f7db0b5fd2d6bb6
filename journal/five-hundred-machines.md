# Completing runs on 500 machines

[The last try](large-runs.md#500-machines) stalled. Every machine had one core, and 64 of them each held a facet, talked to all 500 and gridded too.
The network lost many links of twelve machines, and no facet could keep up. The aim was three runs in a row, with gridders 80% busy and the
coordinator under half a core. [The coordinator's part](coordinator-load.md#counting-calls) has a page of its own, and so has [the end of a pass](tail-on-500-machines.md).

## Where the facets go

A facet's host pulls from every gridder, so it is the one machine whose work grows with the cluster. Placement gave each facet a worker of its own for as long as
there were enough, whatever their size. With 16 large machines among 488, it would have put 48 of 64 facets on machines of one core.

| option | verdict |
|---|---|
| leave placement alone, and move facets whose links fail | this is the fallback. By itself it only passes the trouble to the next small machine |
| a flag for nodes that hold no facets | the facet worker also stands for its node in every check, so this is a deep change. A site would have to know to set it, and would have nowhere to go if the large machines failed. Not built |
| fill the largest machines first | one large machine among many would get every facet, and all of the exchange on one link. Not built |
| facets in proportion to memory | this changes ordinary clusters whose machines differ a little, where memory says nothing about cores or links. Not built |
| **in proportion to memory, but only for workers with four times the median** | chosen. Clusters of like machines are placed as before |

The 16 large machines took four facets each, in every run. Each received 58 MB/s, and spent half a core in its facet worker and half a core in the
network's tunnel. The network reported no lost link, and no facet moved. We changed the layout and the rule together, so we have not proved that small hosts
were what broke the links before.

## Bad links, in the simulation

The rules that move several cut-off facets together had been tested only on the scheduler. `python -m tests.simulation.scale --bad-hosts 12` now runs the real
coordinator and workers, and cuts a tenth of the nodes off from twelve of the 64 hosts for good. Every pixel is checked. The seconds are virtual.

| nodes of one core | no cut | cut | facets moved | cut, and no facet may move |
|---|---|---|---|---|
| 100 | 107 s | 114 s | 20 | 168 s |
| 500 | 103 s | 105 s | 19 | not run |

More than twelve move, probably because some first go to a node of that tenth, which the twelve hosts' own gridders cannot reach. The first row is now a test.

## Getting there

Each machine was sent 120 MB in compressed archives, where it had been sent 1 GB. All 500 had it in a minute and a half, and had joined 45 s later.
We rehearsed the script twice on 16 machines. The direct sums take hours of one core, so we fetched only the pixels from the cluster, and made the sums elsewhere.

## The first try

The code was bcaa009, with links timed less often among many nodes. There were 2 leaders, 1 client and 3 machines for etcd, all of 8 cores; 6 of 4 cores for Ceph;
16 hosts of 8 cores with one gridder each; and 472 gridders of one core. The input was `karoo` with 80 dumps, 2.56e12 generated visibilities, to 16,384 pixels.

| run | planning, s | pass, s | gridders busy | coordinator, cores |
|---|---|---|---|---|
| 1 | 30 | 136 | **78%** | 0.47 |
| 2 | 26 | 136 | **77%** | 0.48 |
| 3 | 29 | 135 | **75%** | 0.49 |
| 4, with a gridder's machine frozen, and then the leader | 27 | 183 | | |

All four had exact counts. Their error was 2.8e-8, by direct sums at the sources and at four pixels of every facet, where we usually take ten.
Five machines joined only during the first run, because our script's own test of the store had crashed as it exited.
The gridders missed their 80%, for [reasons that we then found](tail-on-500-machines.md).

**A lost node that holds no facet** was given up after 8.8 s. We had written that this takes 18 s, because the coordinator pings such a node so seldom.
That was wrong: Ray's head checks every node each second, and fails the calls to one that has missed three checks. So nothing had to be built.

**The frozen leader cost 47 s**, where a small cluster loses 5 to 10.

| seconds after it froze | |
|---|---|
| 3.8 | the standby leads |
| 5.3 | its head of Ray listens, with the state of 976 workers |
| 16.8 | the head first answers the new coordinator. Until then it took three cores, as some 1,500 processes connected to it again |
| 20.6 | the pass goes on, **with only 36 of its 64 facets** |
| about 40 | the other 28 have caught up, mostly from the gridders' logs, since no checkpoint had fallen due |

A new coordinator waited 3 s for the workers to say what they held, and greeting 976 took a little longer. A longer fixed wait would be paid by every small cluster
that has one dead worker. It now waits on for as long as answers keep coming, until there has been none for 1.5 s. That has a test, but has not been run on 500 machines.
We did nothing about the head's 11 s.

## The second try

The code was ab25b3d, with the shorter tail and the rarer pings. The input was new, with 104 dumps and 3.33e12 visibilities, since a longer pass dilutes its ends.
To fit the budget there was one leader, and the hosts, etcd and four storage machines had 4 cores each. There were 491 gridders. Each run was submitted when
the last was 88% streamed, so that its planning would not leave the machines idle. We expected 82%.

| run | planning, s | pass, s | gridders busy | coordinator, cores |
|---|---|---|---|---|
| 1 | 27 | 177 | **71%** | 0.33 |
| 2 | 26 | 158 | **79%** | 0.36 |
| 3 | 31 | 160 | **79%** | 0.32 |

From the start of the first pass to the end of the third, gridders were busy for 79% of the time. **So the 80% was missed again.** All counts were exact. At 648 pixels of
all 64 facets the error was 3.5e-8, and 1.9e-7 at the faint ones alone. That is within the promised 1e-6, but eight times the first try's, and we have not looked for the reason.
Three things went wrong.

- **A few units held the first pass for 23 s**, after 99.94% was gridded. None was given to a second gridder. By then the second run had begun, 22 s before the first ended,
  and a unit is duplicated only on an idle gridder. Our overlap thus spoilt that figure, and the second's. A run's last units should be duplicated even when other runs keep
  every gridder busy. We did not record which machines held them.
- **Gridders passed their plan.** The largest peaked at 2,280 MiB while two runs overlapped, and at 2,225 in the third, which began 2 s after the second. The plan was 2,116 and the cap
  2,300. None was killed. The first try's peaks were 1,753 to 1,928. [The plan did not count the generator of input](bugs/workers-pass-their-plan.md).
- One gridder's machine was judged to have a slow link during the second run, and its workers were replaced. We do not know whether its link was slow.
