# Reading what every worker wants

**Problem.** On [64 machines](where-the-time-goes.md) a thinned residual streamed for 45 s, with its cores 12% busy and its links far from full. We had blamed slow hosts, the GIL and too little slack.
A profile with idle threads showed a gridder waiting 27 s in one place: reading the table of gains. All 512 asked Ceph for the same object, which one OSD then sent 512 times. The true run has 4,000 gridders.
Tiles of density, manifests and the table of chunks are read in the same way. A delta's gridder waited 13 s for densities.

No test on one machine could show this, since loopback is not a link. Nor could the rehearsal, which has no such reads.

## Options

| option | |
|---|---|
| once for each node, through its disk's cache | Eight times fewer, but 500 nodes would still take 13 s to read 32 MB from one disk's link |
| a tree of facet workers for each object | Tiles that few want would pass through several nodes for nothing, and a slow node would delay its whole branch |
| more copies in the store | They cost room and commits, and Ceph reads from the first in any case |
| **pieces with homes, and once for each node** | Chosen |

An object is cut into pieces of 512 KiB. Each has a home among up to 64 facet workers, which reads it from the store once in a pass. A node's facet worker gathers the pieces once, and its gridders take the whole by a Unix socket.
So the store sends an object once, each node receives it once, and a home sends one piece to each node. By arithmetic, 8 MB then reach 512 gridders in 0.2 s over links of 160 MB/s, where one link took 25 s.

It only saves time. Every reader checks the object's checksum. It asks a second home for what has not come after a second, and the store after ten more. An error is therefore still the reader's own finding, and is blamed as before.
We first waited 4 s, but a disk that stalls for so long would have sent every reader to it at once. A facet worker keeps 2% of its memory's worth, and each pass reads afresh.

It applies between machines, with a store that is not a folder. The simulation has it under `--packed`. **Its gain was not measured by itself**, since that needs many real links.
