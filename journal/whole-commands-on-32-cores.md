# Where a whole command's seconds go on 32 cores

## The problem

From a Measurement Set to the user's files, most commands were faster than WSClean or DP3 on four cores, and [slower on 32](beside-others.md). So something serial or fixed had to dominate.
`benchmarks.beside_others --timeline` now follows the command's main thread through its phases, and gives the busy cores of each kind of process in each.
That benchmark also used to run one node of 32 cores, and two commands. It now runs the one command that a user types, on four nodes of 8 cores, which is what `skyfacet up` and a command with no service both choose.

## The timeline

This is `skyfacet invert obs.ms -o image.fits` with no service, on 32 cores of an EPYC. The set has 1.6e8 visibilities in 7 GB of the page cache, and 1.9 GB of them are stored. The image has 2,048 pixels.
These images were not checked, but those of the table further down were.

| seconds | before, two runs | after, two runs | busy cores | the floor, and how it was counted |
|---|---|---|---|---|
| the command's imports | 0.5, 0.5 | 0.5, 0.5 | 2 | 0.1 for Python and NumPy |
| opening the set | 0.4, 0.5 | 0.5, 0.4 | 2 | it is hidden behind the next row |
| waiting for the keeper's imports | 0.6, 0.4 | 0.6, 0.9 | 1 | |
| look-ups, and opening the observation | 0.15, 0.16 | 0.15, 0.13 | 1 | two commits, or 0.02 |
| reading, sending, storing and reading back | **5.4, 5.3** | **2.0, 2.2** | 3, now 8 | 1.4, since `dd` writes 1.4 GB/s; the read-back is extra |
| forking the senders, and planning | 0.4, 0.45 | 0.4, 0.4 | 1 to 3 | |
| the seal, and starting the workers | 0.1, 0.1 | 0.2, 0.15 | 1 | |
| the pass | 1.0, 0.8 | 0.9, 0.8 | 14 | 0.35, which is its 11 core seconds on 32 cores |
| the file, and stopping | 0.4, 0.7 | 0.4, 0.4 | 1 | 0.02 |
| in all | 8.8, 9.0 | 5.6, 5.8 | | about 1.9 |

The first such command on a new machine took 14.8 s before and 6.2 after, though not with equally fresh memory.

## What each change gained

Those on four cores are single runs on a crowded Xeon.

| change | by itself |
|---|---|
| **A command's own API has a process for every two senders** (d3d07ffdd). It had one, whose interpreter lock bounded every ingest with no service | the sending above, from 5.3 s to 2.1 |
| **The small columns are read by forks as a set is opened** (11daed4a6) | for 4.4e6 rows of 8 channels, the command's own CPU time in opening fell from 6.5 s to 1.9. The whole ingest on four cores fell from 9.7 s to 7.0 |
| **A long list is summed if the client would be slow to draw it** (853af7d62). The choice had left out that the client draws on one core | a predict of 2,000 points on four cores, from 11.4 s to 5.0 |
| A model that is only a list is not transformed (5984aaf98) | its blank pixels were 57% of a solve's pass, by a profile |
| That list is pickled once for all of a pass's calls (07ac8b77b) | the coordinator was 80% busy during that predict; not timed alone |
| A FITS header needs no astropy (25b54221e) | an export of 129 planes, from 3.7 s to 2.6. A small invert no longer waits 0.4 s for the import |
| A command's own gridders fault in no reserve (fabc75e81) | 19 GB, and 18 busy cores after the pass. Stopping fell from 0.27 s to 0.19 |
| A fork finds the digest of the rules while the keeper imports (fa0b93eed) | a first submit, from 0.25 s to 0.13 |
| The keeper imports SciPy while a clean's or a solve's data are ingested | a tiny clean on four cores, by 0.3 to 0.8 s in three turns. A solve gained nothing that showed |
| Senders are told the nodes (f9f799aff) | 50 ms before each one's first batch, by a profile |
| A sample's amplitudes take fewer passes (805547f1b) | from 6.3 ms to between 4.1 and 5.3 for a chunk. They were a quarter of a snapshot |

**Several processes for the API** could have accepted from one socket, as a node's do. But a command's processes open SQLite themselves, and one that hangs in a commit stops them all, while the others would go on answering the keeper's greetings.
So each has a socket of its own. The keeper sees which one hangs, and the client spreads its transfers over them as it does over nodes. A small job still has only one.

**Sets with few channels were the hard case.** Casacore takes 60 ns for each cell of a small column, and opening a set read a dozen for each row, on one core, before a byte was sent.
That is 190 ns for each visibility with 8 channels, where the disk needs 10. A cache of those columns in a scratch file would also have spared the senders their reads, but it grows with the set, so it would have been a second path. It was not built.
What is still serial is 0.35 µs a row: sorting the rows into groups, and looking for repeats.

## Beside WSClean and DP3

These are seconds on 32 cores at ccc236480, with seed 5207, and with no service unless a row says so. The two programs took turns, and our answers passed their checks.
Earlier tables timed two commands on one node, with other seeds, so their ratios are not strictly comparable.

| row | visibilities | ours | theirs | times as fast |
|---|---|---|---|---|
| dirty | 4.0e7 | 3.4, 3.5, 3.6 | 5.3, 5.0, 5.1 | 1.4 |
| solve | 1.3e7 | 3.2, 3.4, 3.3 | 3.0, 2.8, 2.9 | 0.88 |
| solve, on a running cluster | 1.3e7 | 4.2, 3.2, 2.9 | 3.3, 3.2, 3.2 | 1.0 |
| predict-2000 | 1.3e7 | 5.8, 5.5 | 5.2, 5.0 | 0.9 |
| snapshots, `--scale 4` | 2.1e8 | 18.8 | 8.6 | 0.46 |
| predict-2000, at bfbb78b8d | 1.3e7 | 5.2, 5.1, 5.4 | 5.2, 5.2, 5.1 | 1.0 |
| snapshots, `--scale 2`, likewise | 1.1e8 | 8.5, 6.9, 7.4 | 4.5, 4.4, 4.5 | 0.61 |
| sparse | 3.0e5 | 6.5, 6.4, 6.2 | 1.6, 1.6, 1.6 | 0.25 |

The missing turns did not fit in the time allowed. **The solve's ratio owes much to its size.** With seed 4101, which has half the visibilities, single runs gave 0.48 before the first of these changes, and 0.44 after the first few.

On four cores of a Xeon whose load was above its cores, `benchmarks.whole_commands` inverted its set of 60 MB in 3.3, 2.8 and 3.3 s with no service.
On a running cluster it took 2.4, 4.4 and 2.1 s, in turn with 513317c5's 2.8, 2.8 and 3.7. So half of the release's time was not shown.
On 8 quiet cores, at bfbb78b8d, it took 3.1, 2.5 and 2.7 s with no service, and 1.6, 1.8 and 1.7 on a cluster. Predicts took 3.1, 3.2 and 2.9 s, and 2.2, 2.2 and 2.1.

## What did not help, or was not built

| | |
|---|---|
| finding the digest of the rules in a thread of the API | the look-ups beside it slowed by as much as the submit gained |
| smaller parts for sets of few channels (858875826), which stay | on 32 cores that set's invert took 7.0 and 6.9 s before, and 7.4 and 7.0 after. Its sending still keeps five cores busy, probably because the command sorts each block again |
| compiling the methods of 422 dataclasses only when they are called | it would save 0.16 s of the keeper's 1.0, and has to patch the standard library |
| letting a command's first pass follow its ingest | At this size the senders have nearly all their requests under way at once, and the disk takes them together, so few chunks are accepted early. The pass is 0.8 s of 5.7, which bounds the gain. [Following](following.md) also serves only plain dirty images |
| a cube's scratch without syncs or read-backs | it would save about a second of 9. But a checkpoint names that scratch, and progress must be durable |

## What stands in the way

- **1.4 s pass before a command with no service can send a byte.** The keeper imports 1,200 modules in 1.0 s, of which none takes over 0.07. A process that outlived the command would avoid that, but we promise to leave none.
- **The disk.** An ingest runs at two thirds of the rate of `dd`, and reads back all that it writes. In a sample of the API's threads, half of a request's time went on the store's mark, whose small syncs queue behind the chunks. WSClean and DP3 store nothing.
- **Snapshots write their data twice,** as chunks and as pieces, and are gridded to 1e-6. Of 9.2 s for 9.7e7 visibilities on a running cluster, 2.1 were the sending, 1.4 the pieces and 3.2 the planes, with half of the cores busy. WSClean took 4.9 s, and erred by 7e-3.
- **A tiny clean is a chain of small steps, each on one core.** Of `sparse`'s 6.3 s, six passes take 1.7, the PSF and its beam 0.75, and five rounds of cleaning 0.6. Each pass has one unit, since the planner allows 0.3 ms for a chunk, and a residual's small chunk takes about 3.
