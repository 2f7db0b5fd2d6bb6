# From 4 to 64 machines

[The guide](figures-at-111f88ec.md#from-4-to-64-machines) has the results. Both aims were missed: a node keeps about half of its rate from 4 machines to 64, against 85%,
and 64% of its ingest from 4 to 32, against 80%. These measurements came last, so we have not tried to mend either.

## How it was run

Starting 65 machines and copying files to them takes three minutes, which costs 13 core-hours. So we started them once. They formed one site of 64, and then, with empty disks,
four sites of 4, 8, 16 and 32 side by side. That took 18 minutes and about 83 core-hours. The four sites may have slowed each other, which would flatter the 64 a little.
Every figure is one run, except the cached inverts.

## Where the rate goes

| machines | cached invert, s | planning | finishing | read from the caches | first invert: sent by each, MB/s |
|---|---|---|---|---|---|
| 4 | 4.7, 4.7, 4.6 | 0.3 | 0.5 to 0.7 | 100% | 97 |
| 8 | 4.9, 4.8, 6.2 | 0.3 to 0.4 | 0.5 to 0.6 | 99 to 100% | 152 |
| 16 | 6.8, 6.4, 6.7 | 0.6 | 0.5 to 0.7 | 99 to 100% | 131 |
| 32 | 7.2, 6.0, 6.2 | 0.4 to 0.6 | 0.4 to 0.9 | 98 to 100% | 145 |
| 64 | 10.6, 9.4, 9.4 | 0.9 to 1.0 | 0.7 to 1.5 | 97 to 98% | 140 |

**We had expected the fixed seconds to be the loss.** They explain only 1 s of the 4.7 that 64 machines add. Gridders compute for 3.2 s of a pass on 4 machines and for about 3.9 on 64, and the rest is waiting.
The likeliest cause is the tail. The machines are unequal, a unit stays with the node that holds it, and one that is taken away must come from the store, which takes several times as long.
We have no trace of units at 64 machines, so that is not shown.

A first invert sends 130 to 150 MB/s from each machine on every site of 8 or more, which is all that this network carries. Small sites gain only from [local copies](writing-to-a-busy-store.md).
The cold aim of 10 GB/s therefore needs fewer bytes or a faster network.

A facet was moved in four of the fifteen runs on the 64, and in none on the smaller sites. The first invert moved two, and gridded 30 of its 725 units again.

**Reading a predict back fell** from 4.5 GB/s to 2.9. All but three machines took 56 to 61 s, which suggests a shared limit. The catalog is asked twice for each chunk, and that was the longest wait in a profile on five machines.
The benchmark had changed too: each machine now reads every 64th chunk, and so needs every unit's index. We did not tell the two apart.

## Ingest

The 32 senders took from 32 to 103 s, and the four took 53 to 67. Both cost the same for each visibility: 540 to 590 ns of processor, and 27 bytes sent. So nothing grows with the number of senders,
and the loss is that of waiting for the slowest. A sender cannot hand over its own files. The earlier 56% was on machines of 6 cores.

## The capacity model

Its factors were fitted before these runs, and 14 of the 34 inverts are within 20% of it. We tried two other fits. Each used the earlier runs on generated input, and the first cold and the first cached invert on 4, 64 and five machines.

| | within 20%, of the 28 runs not in the fit | errors on 64 machines |
|---|---|---|
| **as it is** | 14 of all 34 | -19% to +8% |
| the same terms, fitted again | 18 | -33% to -45% |
| with the costs of reading and fetching growing as the logarithm of the nodes | 20 | -2% to -17% |

The second promises large clusters too much, and the estimate is used to buy them. The third is better, and is the one to build. It came too late to be tested, and it would carry a trend of these unequal machines out to 500 nodes.
No fit can reach 20% on every run, since one set of five machines took 6.5 s where another took 10.1.
