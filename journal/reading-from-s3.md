# What gridders wait for, when chunks come from S3

## The problem

From 4 to 64 machines, gridders were busy for only 30 to 52% of a pass, and 64 machines were 56% as
efficient as 16 ([scaling.md](scaling.md)). We blamed the read-ahead, which stopped at the end of a
unit, and the planner's choice of more facets from 32 nodes on.

## What we measured

Four machines of 8 cores, each with 7 gridders, a volume server and a gateway, at c3c40d4. The invert
of 24 GB took 31.8 s, or 192 MB/s a node. The gridders were 24% busy, and about half of the cores idle.

| with no gridding at all | a node, MB/s |
|---|---|
| reading chunks, 7 at a time | 169 to 242 |
| 28 at a time | 128 to 303 |
| 84 at a time | 186 to 319 |
| TCP, one stream to one peer (MiB/s) | 42 to 211 |
| TCP, all to all, 12 streams each (MiB/s) | 214 to 489 |
| the same with cubic in place of BBR | 254 to 612 |
| a volume file, from the disk | 1,700 to 3,100 |

**They wait for the network.** These machines' tunnels carry what two gridders can use, so no
read-ahead could keep seven busy. The tunnel and the store also take 1.5 to 2 cores. From then on we
used machines of 4 cores with 3 gridders, which read nearly as much for half the cores.

## The read-ahead

It did matter once the cores were matched to the network. Reads now run on into the next unit, eight
at a time, within the same 128 MiB. Sizes come from the chunk table. Four machines of 4 cores, 16 GB,
one seed, counts checked but not pixels; the last five runs alternate:

| | seconds | busy | awaiting the store | gridder's peak, of 1,255 MiB planned |
|---|---|---|---|---|
| only the next unit's first chunk (3d3732a) | 26.7, 27.3, 27.6 | 60 to 65% | 28 to 32% | 702 |
| across units (0ceef67 and later) | 25.9, 24.8, 24.7, 25.2 | 77 to 79% | 14 to 18% | 854 |

That gains 8%, less than the waits suggest, because the machines' cores are then all in use.

We first sketched it with a semaphore of bytes. That can deadlock, if the second unit gets the core
while the first holds the bytes. So the chunk that is wanted now is always read, room or no room.

## Facets were not the cause of the exchange

The planner's estimate of the exchange for 64 nodes, 8,192 pixels and compact chunks, in MB a node:

| 4 facets | 9 | 16 | 36 | 64 |
|---|---|---|---|---|
| 328 | 315 | 298 | 357 | 363 |

So we left the choice of facets alone. The fourfold exchange came from the simulator, which beyond
four million rows and 100 dumps fell back on broad bundles of baselines. It now keeps to squares of
the uv plane for as long as it can afford to count their rows.

## Not tried

- Giving a unit to a node that holds its chunks. S3 does not say where an object is.
- Telling the planner what reading costs. Dense units would be cut smaller, which shortens the end of
  a pass, but every unit costs a call from each facet worker ([coordinator-load.md](coordinator-load.md)).
