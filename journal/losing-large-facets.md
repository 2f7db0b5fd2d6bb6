# Losing a machine at 65,536 pixels

## The problem

Losing a facet's machine once added 65 to 115 s to an invert of 65,536 pixels, and the aim is 20 s. [The gridders' logs](quick-failover.md#a-lost-facet) were built for
this case, but had been measured only at 4,096 pixels.

Twelve machines of 8 cores each had six gridders and five or six of the 64 facets. Another machine led, and six of 2 cores held a Ceph store with a 4+2 code. The input was
a wedge of `karoo`, generated as it streamed. One machine was cut off without warning, until the run had ended. No checkpoint fell due, so each lost facet started from nothing.
The machines are virtual, their traffic passes through tunnels that use their cores, and each figure is one trial.

## Where the time went

The first data were 8.5e10 visibilities with an exchange of 441 GB, which took 238 s to stream. The machine was lost when 85% had reached every facet.

| | |
|---|---|
| until the node was given up | 2.5 s |
| finding room, and making empty facets | too short to see in reports that were 2 s apart. The other eleven had room |
| until the lost facets were back at 85% | about 45 s more |
| added to the stream | about 25 s |

So nearly all of it was the replay. Reading the code showed two wastes in that.

- **Every pull read a unit's whole images, and checked their checksums.** The lost facets had gone to different machines, so each entry was read several times. One facet needs under a fifth of the rows.
- **New units waited behind the replay.** A facet worker took offers in order, and was sent thousands from the logs at once. Every unit must reach every facet, so all the gridders stopped.

These data also filled the disks, at 17 GB of logs on each, so that later units were not logged.

## Options

| option | for | against |
|---|---|---|
| **a checksum for each 256 KiB, and reading only the rows under the facet** | a fifth of the bytes, and no more work in writing | a longer list of checksums in memory |
| storing each image in square tiles | a thirtieth of the bytes | every pass would pay for a transposing copy |
| giving all the lost facets to one machine, so that each entry is read once | no change to the log | it needs room for twice its share, and then holds the pass back |
| **threads of their own for pulls from the logs** | the replay overlaps the rest of the pass | a late fault has little left to overlap with |
| a copy of each log on a second machine | nothing would be gridded again | it would add nearly half to the exchange of every pass |

We made the two changes in bold together, and did not time them apart.

## Measured

To make time for more trials, these used smaller and denser data: 5.3e10 visibilities with an exchange of 81 GB. **They cannot be compared with the 25 s above.**

    skyfacet simulate karoo --name mid --seed 1 --set dumps=160 --set hours=0.08 --set directions=0.0104167 --set sources=1

| | no fault | at 15% | at 50% | at 85% |
|---|---|---|---|---|
| seconds from submit until every facet had every unit | 61.2 | 61.2 | 66.3 | 71.9 |
| **added** | | **0.0** | **5.1** | **10.7** |
| seconds from submit to complete | 189 | 150 | 184 | 162 |
| units from logs; gridded again | | 65; 6 | 251; 32 | 734; 63 |
| error of the rebuilt facets, against the run with no fault | | 3e-8 | 6e-8 | 8e-8 |

Every count was exact, and every pixel of the rebuilt facets was compared. The run with no fault was checked only at its one source.
An earlier series was cancelled as soon as it had streamed, so its images were not checked. From its first unit it took 57 s with no fault, and 0, 0 and 11 s more with one.

**From submit to complete, no cost can be seen**, because this small store took 93 to 135 s to write the 17 GB of tiles and read them back. The second row is the figure to trust. An early fault costs so little partly
because the machines had two cores to spare, and the end of the pass was limited by the exchange.

The units that were gridded again are those in the lost machine's own logs, which is a twelfth of them. That share is of all the work since the last checkpoints. With twelve machines and checkpoints 300 s apart,
it alone would take up to 27 s. It shrinks with the cluster, to 5 s with 64 machines. Loading a checkpoint of 537 MB was not part of these trials.

## Something else that this showed

Tiles are named in the catalog only when all are written, and a finished facet was dropped at once. A leader that was lost during those two minutes would thus have lost every finished facet. At 4,096 pixels
we saw it happen to one facet of sixteen, in the dearest trial of a frozen leader (9.7 s). A worker now keeps the name of each tile that it has written, and a new coordinator adopts that like a resident facet.
Committing each tile would also survive the worker's loss. But it would have added a step to the commit protocol, for a case that needs two faults.
