# A thousand nodes

**The question.** Do Ray, etcd and the dispatch hold at 1,000 nodes and 8,000 workers, through three passes, a lost leader and small runs beside them?
The most so far were [500 nodes with 976 workers](five-hundred-machines.md). The rehearsal gives Ray's head and etcd no limits, so it cannot tell.
Nor can one machine: an idle node of eight workers takes 0.63 GB and 425 threads, so ours holds under 200.

**The answer.** etcd and the dispatch held, and every answer was right. Starting so many nodes and losing their leader did not go well until we had mended three faults.
A lost leader now stops the work for 40 s. Small runs miss their few seconds, and 8,000 workers were run only without TLS between Ray's processes.

## The machines

There were 90 virtual machines with AMD EPYC cores, one thread to a core and 4 GiB for each, held for 437 core-hours. Their links are tunnels that use their own cores.
The code was 8e7e7c1b, and then gained each fix. **All large inputs were generated as they streamed**, so they test no store. Every figure is a single measurement.

| machines | cores of each | ran |
|---|---|---|
| 72 | 8 | 14 nodes each, of seven gridders and a facet worker: **12 gridders to a core** |
| 4 | 8 | 4 nodes each, of one gridder, which held the 16 facets |
| 3 | 8 | the leaders and the API |
| 5, 5 and 1 | 4 | etcd, Ceph and the client |

That makes **1,027 nodes and 8,096 workers**, of which 7,072 were gridders. Two things differed from a real site, so that they would fit.

- **Ray ran without TLS.** A process there may open 20,000 files. The head needs five for each worker with TLS, and two without. It had 18,470 open.
- **Gridders read 8 MiB ahead, in place of 128.** We had guessed that a gridder would need 170 MB, from one unit run by itself. In a trial on two machines they took 400, and ran out of memory.
  Even so, the kernel later killed 11 processes on six other machines. We did not record in which pass.

A sixth pass had neither change, and so only 3,014 workers on 1,013 nodes, with 3.5 gridders to a core.

    skyfacet simulate karoo --name light --seed 8101 --set antennas=500 --set channels=65536 \
        --set dumps=64 --set hours=0.2 --set size=4096 --set w_depth=8   # the sixth: seed 8102, sources=200
    python -m benchmarks.at_scale small STOP-FILE --seed 5 &
    python -m benchmarks.at_scale invert light --facets 16

## The passes

Each inverted 5.2e11 visibilities, in 14,330 units, or 12,600 in the sixth. The leader's processes were frozen when a quarter was in the facets, and a standby led 3 to 4 s later.

| pass | fixes | seconds | from the freeze until it went on, s | healthy workers replaced | facets kept | small runs: median and slowest, s |
|---|---|---|---|---|---|---|
| 1, with no fault | of the start | 117 | | 0 | | 3.9, 20 |
| 2 | the same | 253 | about 93 | all | 0 | 28, 132 |
| 3 | and of the head | 229 | 76 | about 6,170 | 2 | 9.0, 87 |
| 4 | and 512 greetings at a time | 191 | 51 | 512 | 14 | 12, 61 |
| 5 | and their longer deadline | **144** | **40** | **0** | **16** | 7.4, 62 |
| 6, with TLS and 3,014 workers | all | 164 | 28 | 0 | 16 | 17, 49 |

All counts were exact. Against direct sums in every facet the errors were at most 4.7e-8, and 1.0e-7 at the faint pixels alone.
A small invert or predict of stored data was submitted every 5 s from first to last, through three restarts of every node. All 505 completed, and were within 1.9e-7.

| cores used | idle | while all join | pass 1 | its busiest 2 s | memory |
|---|---|---|---|---|---|
| the coordinator | 0.30 | 0.67 | 0.86 | 1.5 | 1.6 GiB |
| its event loop alone | 0.08 | 0.13 | 0.37 | | |
| its threads for gRPC, and Ray's own | 0.11, 0.03 | 0.18, 0.12 | 0.22, 0.16 | | |
| Ray's head | 0.84 | 1.9 | 1.6 | 2.4 | 1.4 GiB, or 4.8 after taking over |
| each of etcd's five members | 1.1 to 1.3 | 1.0 to 1.3 | 1.0 to 1.3 | 1.5 | 0.3 GiB |

Pass 1 made 123 units a second, as [our simulation of 4,000 gridders](coordinator-load.md) does. The coordinator misses its old aim of half a core, but its event loop has room.
In its first half the gridders' machines were full, and in its second they waited for the 16 hosts. So the passes' times say nothing about a real site's rate.

**Joining took 80 s** when 980 nodes were added to a running cluster, and 92 s when all were started together. Every node had reached the store within 25 s, and the rest went on starting 112 workers on each 8 cores.

## Every node raced to mark the store

A starting node writes a lasting mark, and names it by compare-and-swap. Each attempt first listed the store's 256 shards, to look for a restored catalog, and only one attempt at a time could win.
After 157 s about 200 of the 980 had won. Ceph was saturated, a listing took 5.8 s, 69 nodes said that they could not reach it, and small runs took 5 to 22 s on an idle cluster.

A node now lists once, unless no mark has been named since. It also takes the second lasting mark that others name for its own, since that was written after it began.
All 1,027 nodes then left 50 marks between them, and had reached the store within 15 s. A folder's mark records the place of its mount, so those nodes still make their own. We have not tried a thousand on a folder.

## The new head was killed for being busy

While a thousand raylets connect to it, the head answers nobody else. Its supervisor killed it after 12 s, and the next one started with no state, so every worker was replaced.
We first changed three things together, and separated them afterwards on the idle cluster of 3,014 workers.

| the head | until a coordinator had attached, s |
|---|---|
| with one arena for malloc, which it had from the workers' settings | 48 |
| **with 64** | 10 |
| with 64, and Ray's news of resources sent in batches (during pass 6) | 9 |

We had blamed that news, since its thread was the busiest. Batches gained nothing that we could see, and would delay it on every small cluster, so we left them out. Passes 3 to 6 had them.
The head also counts as starting, which allows it 60 s, until a coordinator has attached.

## The new coordinator retired healthy workers

It called all 8,096 within 3 s, and gave each 8 s to answer. Ray connects to only about 1,400 a second, so most were late through no fault of theirs.
Starting their replacements then took all 64 of the coordinator's threads. Most of the retired stayed alive for 40 s, which made 11,200 workers at once.

Greeting 512 at a time was not enough, because the first 512 were all lost. For 11 s the head was busy telling each host again where its 7,000 gridders were.
So a greeting's deadline, and the wait for what the workers hold, are now at least 4 ms times the number of workers. Below 750 workers nothing changes.
The price is that among 8,000, a worker that died with the leader can hold the runs up for 32 s, which is about what greeting the rest takes. At most 16 threads now wait for Ray.

## What is left

- **Small runs were slow.** They took 1.5 s on the idle cluster, but up to 20 to 38 s beside a pass before any fault. These units are planned at 0.2 s, so no gridder is lent, yet on crowded machines they took many times that. We did not separate the crowding from the dispatch.
- **Runs wait while nodes join**, for up to 62 s when the 980 were added. We did not measure that again with the 16 threads.
- **Pass 4 duplicated 9,287 units.** Adopted units that had already finished return at once, which probably makes all later ones look overdue. Pass 5 duplicated none, but spent 20 s on its last 1%.
- **In pass 3, Ray took two minutes to start 83 of the replacements.** We did not find out why.
- **A head that runs out of files stops answering.** That happened with TLS at 2,840 workers, which is seven files for each. Its supervisor replaced it, and the rest then joined. [That is mended](bugs/head-runs-out-of-files.md).
- **In pass 6, five gridders passed their cap** of 620 MiB and were replaced. The plan said 570, and has no term for the number of sources that are generated, which we took for the cause. [It is not](bugs/head-runs-out-of-files.md#gridders-that-passed-their-cap).
- We did not try 64 hosts or shards, a self-calibration, a lost rack, or gridders that read the store, at this size. More hosts would give a new head more to answer.

## In short

These figures are from single runs of 1,027 nodes and 8,096 workers on 90 machines, with 12 gridders to a core. Each pass inverted 5.2e11 generated visibilities.
They show the load on the leader and the catalog, and not a real site's speed. Ray ran without TLS.

| | |
|---|---|
| from starting every node until every worker ran | 92 s |
| cores used in a pass by the coordinator, Ray's head and each member of etcd | 0.9, 1.6 and 1.0 to 1.3 |
| from freezing the leader until the pass went on, with every worker and facet | 40 s |
| the median and the slowest of the small runs beside a pass | 3.9 and 20 s |
| the same, beside the pass that lost its leader | 7.4 and 62 s |

Give each leader of such a site 8 cores and 16 GiB, and each member of etcd 4 cores.
[The journal](a-thousand-nodes.md) has the commands, the worse runs, and a run of 3,014 workers with TLS.
