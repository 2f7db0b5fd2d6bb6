# Every run behind the figures of 111f88ec

These were the two pages of figures at 111f88ec, with each round, the comparisons with earlier commits, and the aims of the time.
[The guides](../docs/performance.md) now keep only the current figures.

## Performance

These are the figures for one machine; [scaling.md](../docs/scaling.md) has those for many, and [benchmarks.md](../docs/benchmarks.md) explains the commands.
Every figure is for new data that arrived in time order and were cut into chunks by ingest's own code.

The machine was a quiet VM with 32 AMD EPYC (Zen 3) processors, AVX2, 125 GB, and a disk that syncs 1.4 GB/s. Its host had
other tenants, and like runs differ by up to 25%. A cluster's every process is confined to the cores that are named.
Earlier figures are in [the journal](superseded-figures.md).

Unless a section names another commit, its figures are from `ab25b3d`.

### The main job

    python -m benchmarks.main_job standin --nodes 4 --cores-per-node 8

This is `standin`, 2.0e9 visibilities and 8,192 pixels, on 32 cores with nothing else running. The earlier commit `748e812` took turns with this one.
Every answer was checked, and errors were at most 1.1e-7.

| | `748e812`, s | `ab25b3d`, s | times as fast | our visibilities/s | for each core |
|---|---|---|---|---|---|
| invert | 15.71, 15.17, 13.59 | 11.14, 10.07, 8.37 | 1.4, 1.5, 1.6 | 1.8e8 to 2.4e8 | 5.7e6 to 7.6e6 |
| predict | 20.66, 14.48, 14.35 | 9.60, 8.35, 8.73 | 2.2, 1.7, 1.6 | 2.1e8 to 2.4e8 | 6.6e6 to 7.6e6 |

Predicts no longer wait for the disk, because they [pack their chunks while it is behind](packing-for-a-disk.md). The first two inverts took 1.9 and 1.7 s
to finish their facets, and the third 0.7 s. We did not find out why; the disk had just taken the ingest.

    python -m benchmarks.in_turn BASELINE standin --set size=4096 --set dumps=16 --nodes 1 --cores-per-node 8

[The baseline](baseline.md), `a0e91b4`, is slow, so it was compared on **a quarter of `standin` and 8 cores**, while other benchmarks used the other 24.
Every answer was checked, and errors were at most 1.3e-7.

| | `a0e91b4`, s | `ab25b3d`, s | times as fast |
|---|---|---|---|
| invert | 26.88, 26.96, 23.31 | 5.40, 5.84, 5.12 | 5.0, 4.6, 4.6 |
| predict | 21.75, 26.65, 22.89 | 7.27, 6.43, 5.32 | 3.0, 4.1, 4.3 |

Each commit simulates its own data of the same size. Both earlier ones sort all the rows together, which no real ingest can do, and which favours them.

#### What the last round's fixes cost

    python -m benchmarks.times_only standin --nodes 4 --cores-per-node 8 --seed 1

That command took turns at `30df955` and at `ffdff4f`, on a quiet machine of 32 cores. It checks the counts, but compares no answer with a reference.

| | `30df955`, s | `ffdff4f`, s | ratio of the medians |
|---|---|---|---|
| invert | 9.47, 8.97, 9.05 | 10.00, 10.61, 9.85 | 1.10 |
| predict | 9.50, 8.91, 8.78 | 17.11, 14.50, 9.60 | 1.63 |

The invert now uses a finer grid, and every predicted chunk is read back from the disk. Those are the likely causes, but neither was timed by itself, and the predict's times vary widely.
Three more turns on a noisier machine gave inverts of 10.6, 10.6 and 12.2 s at `49b4279`, against 9.2, 9.7 and 10.2, which is the same 10%. Predicts took 9.6 to 13.4 s, against 9.4 to 16.5.
At `1e9caf1`, three turns gave inverts of 11.0, 11.0 and 12.3 s, against 10.8, 9.0 and 11.3, and predicts of 12.8, 10.6 and 10.3 s, against 14.3, 10.1 and 15.3. Both medians lie within the earlier version's range, which is wide.
At `4f0b0ce`, which has every fix but one to the rests of suspected runs, inverts took 10.6, 10.2 and 10.6 s, against 9.8, 9.7 and 8.8, which is again 10%. Predicts took 11.6, 10.3 and 17.5 s, against 16.3, 16.0 and 10.8.

### Beside ducc0

    python -m benchmarks.table first --earlier BASELINE
    python -m benchmarks.table second

We go from stored chunks, which the page cache holds, to a durable result. ducc0 goes from memory to memory, on the same 8 cores,
at its fastest setting within 1e-6. The two took turns for three rounds, and the **worst round** is in bold. An aim is met only if that round meets it.

| | visibilities, pixels | | our seconds | ducc0's | times as fast | aim | |
|---|---|---|---|---|---|---|---|
| half of `wedge` | 1.0e9, 2,896 | invert | 6.85, 6.52, 7.49 | 71.2, 72.9, 64.7 | 10.4, 11.2, **8.6** | 12 | missed |
| | | predict | 6.28, 5.20, 6.63 | 42.0, 43.7, 38.9 | 6.7, 8.4, **5.9** | 10 | missed |
| half of `standin` | 1.0e9, 5,792 | invert | 13.87, 15.16, 11.56 | 126.3, 124.6, 107.0 | 9.1, **8.2**, 9.3 | 10 | missed |
| | | predict | 13.05, 13.18, 14.40 | 67.4, 73.3, 76.9 | **5.2**, 5.6, 5.3 | 6 | missed |
| `cored` | 5.1e8, 4,096 | invert | 5.04, 4.25, 4.08 | 41.4, 36.6, 36.7 | **8.2**, 8.6, 9.0 | 10 | missed |
| | | predict | 4.71, 4.40, 4.22 | 23.1, 20.8, 24.1 | 4.9, **4.7**, 5.7 | 6 | missed |
| half of `wide` | 1.0e8, 2,896 | invert | 9.98, 6.06, 6.26 | 51.9, 48.6, 51.1 | **5.2**, 8.0, 8.2 | 5 | met |
| | | predict | 8.50, 7.41, 7.53 | 25.1, 24.0, 25.2 | **3.0**, 3.2, 3.4 | 5 | missed |
| 4 visibilities a pixel | 1.3e8, 5,632 | invert | 4.19, 4.76, 3.50 | 29.6, 27.0, 24.5 | 7.1, **5.7**, 7.0 | 5 | met |
| | | predict | 4.55, 4.28, 4.10 | 18.1, 19.2, 16.3 | 4.0, 4.5, **4.0** | 5 | missed |
| a snapshot | 1.0e8, 4,096 | invert | 1.83, 1.77, 1.76 | 12.3, 11.9, 12.1 | **6.7**, 6.7, 6.9 | 5 | met |
| | | predict | 2.25, 1.77, 1.81 | 9.7, 8.6, 8.4 | **4.3**, 4.9, 4.7 | 5 | missed |
| 4 channels | 1.0e8, 2,048 | invert | 20.87, 5.10, 6.42 | 24.7, 33.7, 33.3 | **1.2**, 6.6, 5.2 | 5 | missed |
| | | predict | 5.79, 6.00 | 19.1 | **3.3**, in one round | 5 | missed |
| 32 channels | 1.0e8, 2,048 | invert | 4.91, 6.09, 3.92 | 20.2, 18.4, 16.2 | 4.1, **3.0**, 4.1 | | |
| | | predict | 3.64, 5.24, 3.70 | 11.0, 11.1, 9.1 | 3.0, **2.1**, 2.5 | | |

- Our errors were 3e-8 to 1.3e-7, and ducc0's 3.2e-7 to 9.5e-7. Every worker stayed within its planned memory.
- Up to four benchmarks ran at once, each on its own cores, so both programs shared the memory's bandwidth and the disk with others.
- Three shapes were halved to fit the time that we had, which makes our fixed seconds weigh more. [An earlier commit](superseded-figures.md#beside-ducc0-at-a3649ad) was timed at their full sizes.
- The first invert of 4 channels spent 14 s outside its gridding. The likely cause is that its commits waited for the disk, while another benchmark wrote a Measurement Set of 12 GB.
  A time limit later ended that benchmark during its second predict's turn for ducc0.
- ducc0 predicts in single precision with an epsilon of 4e-6. It inverts with sums in double, at 4e-6, or 1e-6 for `wide`.
  Those come from [a search on a smaller `standin`](baseline.md), and were tightened only where the error was too large.

#### Why aims were missed

- **Predicts.** Ours take about as long as our inverts, while ducc0's take a half to two thirds as long as its own. We also pack or write every visibility
  durably, which ducc0 does not.
- **`wedge` and `standin`.** Gridders are busy for over 80% of each pass, so the limit is the transform ([by stage](last-profiles.md)).
- **`cored` and the snapshot.** These passes last 2 to 5 s, of which up to 0.8 s go on [planning, loading and folding](short-passes.md).
- **Few channels.** A short row gains little or nothing from [being gridded along its ray](../docs/transform.md), so most samples are spread in three dimensions, as ducc0's are.
- **`wide`.** Most of the time is the towers' FFTs over many layers of w.

#### `wedge` on 2 cores, as whole commands

    python -m benchmarks.whole_commands wedge --nodes 1 --cores-per-node 2 --rounds 3

The commands and the whole cluster share two cores, at `9f2ed07`. Errors were at most 7.4e-8.

| | seconds | visibilities/s for each core |
|---|---|---|
| `skyfacet invert -o` | 34.3, 25.5, 24.5 | 3.0e7 to 4.2e7 |
| `skyfacet predict` | 28.0, 22.1, 21.8 | 3.6e7 to 4.7e7 |

### Weights and gains

    python -m benchmarks.table weights

An invert with Briggs weights and a gain for each antenna takes turns with a plain one, on 8 cores, at `9f2ed07`. The aim was that they add
at most 15% to the pass. It was **missed on `wedge`**, and met on `cored` on average but not in one round. Errors were at most 8e-8.

| | plain, s | with weights and gains, s | added, on average | the pass that finds the density, s |
|---|---|---|---|---|
| `wedge`, 2,896 pixels and 1.0e9 visibilities | 4.99, 4.53, 4.97 | 6.52, 6.40, 7.13 | **38%** | 2.06, 1.88, 2.26 |
| `cored` | 4.85, 5.50, 4.30 | 5.92, 5.55, 4.04 | 6% | 4.70, 1.55, 1.45 |

On a shared machine with AVX-512, six rounds at `90ffa23` gave 17% on `wedge`. [Looking up each sample's weight and gains](last-profiles.md#weights-and-gains-on-wedge) accounts for that.
The density is found once for a whole cleaning or self-calibration, but a single dirty image pays for it in full.

### Beside WSClean

    python -m benchmarks.beside_wsclean cored --set size=2896 --set dumps=16 --cores 8 32 --turns 3

This goes from a Measurement Set of half of `cored` in the page cache (2.5e8 visibilities, 12 GB) to a FITS image of 2,896 pixels.
We run `skyfacet ingest` and `skyfacet invert -o` as whole commands, on a new cluster that is already up. WSClean 3.1 uses its wgridder at 1e-6.
The aim of 5 times was met. During the runs on 8 cores, other benchmarks used the other 24.

| cores | ingest + invert, s | WSClean, s | times as fast | our error | WSClean's |
|---|---|---|---|---|---|
| 8 | 4.56 + 3.43, 4.48 + 2.93, 5.13 + 3.60 | 48.3, 47.1, 53.8 | **6.0**, 6.4, 6.2 | 1.2e-7 | 8e-5 |
| 32 | 2.94 + 1.92, 3.31 + 2.19, 3.11 + 1.94 | 28.8, 29.6, 29.0 | 5.9, **5.4**, 5.8 | 1.2e-7 | 2e-5 |

Ingest is paid once, however many images are made.

### Ingest

These are whole commands that ingest all of `cored`, at `7c98706`, and count 8 bytes a visibility. The aim was 600 MB/s on 8 cores, and **one run of three missed it**.

| cores | MB/s |
|---|---|
| 8 | 675, **547**, 687 |
| 32 | 594, 642, 781 |

The half-sized ingests above made 400 to 455 MB/s on 8 cores, with a shared disk, and 615 to 690 on 32.

For each visibility, 48.7 bytes are read from the set, none go through scratch files, 12.3 are sent and 12.3 are stored.
More cores gain little, because the disk needs 4.4 s to sync those 6.3 GB, and starting the command takes most of another second.
[Many machines](../docs/scaling.md) that write into Ceph are far slower each: 31 MB/s for each of 4 machines of 4 cores, and 20 for each of 32.

### Time order

    python -m benchmarks.time_order standin --nodes 1 --cores-per-node 8 --only invert

Ingest sorts only a block of dumps at a time. This compares whole inverts of stored data with those of the same data sorted all
together, in alternating rounds on 8 cores. The aim was a ratio of at most 1.05.

| | commit | chunks | time order, s | sorted, s | ratio of the means |
|---|---|---|---|---|---|
| `standin` | `7c98706` | 10,926 against 8,292 | 22.8, 20.1, 22.6, 21.9 | 20.7, 20.3, 20.0, 24.4 | 1.02 |
| `wedge` | `9f2ed07` | 4,385 against 3,450 | 8.39, 7.53, 6.92 | 8.12, 7.89, 7.54 | 0.97 |

The images agree to 7e-8. Like rounds differ by more than the aim, so a few per cent cannot be resolved. Whole predicts have not been compared.

### The plan for 400 TB

    python -m benchmarks.true_plan --check 6

This cuts all 1,564 dumps of `karoo` with [ingest's own code](../docs/planning.md), in time order, and plans them for 4,000
gridders of 4 GiB. The machine was crowded.

| | | aim |
|---|---|---|
| chunks; cutting them, which is ingest's work | 7.3e7; 23 to 56 s on 12 to 24 cores | |
| planning, on one core | 42 to 56 s of CPU time, in 1.4 GB; up to 99 s by the clock | two minutes |
| exchange | 2.2% to 2.4% of the input, at 8 bytes a visibility; 3.1% for 420 gridders | 5% |
| units | 50,000, of 14 s at the median; gridders busy 97% of the time by their estimates | |
| six real units of an earlier such plan, against its figures | 1.09 times the seconds, 0.85 times the exchange, at most 0.66 of the bounds on memory | |

Nothing of that size has been run: these are a plan and a sample of its units.

## At scale

These figures are from virtual machines with AMD EPYC cores and 4 GiB a core. They also ran etcd and Ceph, with three copies.
Their network is a tunnel that uses their own cores, and their processors differ by up to a factor of two, so the speeds are a guide.
All are from before the last round's fixes, since which every write is read back, and every read from Ceph goes to the primary copy. Expect less.

All input was in time order, and was cut into chunks as a real ingest cuts it. A pass is timed from submit to complete, planning
included. GB/s counts 8 bytes for each visibility, although `wedge` takes 12.2 in the store with its weights. Every run's counts were
exact, and its values were checked by direct sums at the corners, seams and inside of every facet, unless we say otherwise.
The journal has [the earlier runs](large-runs.md) and [the latest](four-to-sixty-four-machines.md), and what went wrong.

| aim | reached | |
|---|---|---|
| stored `wedge` at 20 GB/s on 256 cores, from the nodes' caches | 24.0 with three runs in the queue; 16.5 to 18.8 one at a time | met only with a queue |
| the same with cold caches, 10 GB/s | 5.5, which fills the network | **missed** |
| its predict, 5 GB/s | 7.4, in one run | met |
| `standin` on five machines predicts at 862 MB/s | 915 by the median of ten runs, which ranged from 600 to 1,280 | met in six of ten |
| and inverts at 1,858 | from the caches, 1,740 by the median of twelve, from 1,500 to 2,510; from the store, 840 to 1,340 | **missed**, but for three runs |
| a node keeps 85% of its rate from 4 to 64 machines | 49% from the caches, 51% from the store, 58% in a predict | **missed** |
| and 80% of its ingest from 4 to 32 | 64% | **missed** |
| a major cycle of `karoo`, 1e12 generated visibilities each way | 547 s and 368 s on 264 cores | met |
| 500 machines complete three runs in a row, with the coordinator under half a core | twice three; 0.32 to 0.36 of a core with the latest code | met |
| and their gridders are 80% busy | 71%, 79% and 79% | **missed** |
| `skyfacet plan` within 20% | 14 of the latest 34 runs | **missed** |

### Stored data on 64 machines

There were 64 machines of 4 cores, each with four gridders and a share of the store. One more only led, which makes 260 cores. The data were `wedge` with 11% of all
directions: 2.2e10 visibilities, which is 176 GB, or 268 GB as stored. That nearly filled the disks. The page cache was emptied after the ingest.
The nodes' caches and Ceph both read past it, but we cannot see what the machines' hosts may have cached.

| | read from | seconds | GB/s | for each node |
|---|---|---|---|---|
| first invert, which fills the caches | the store | 31.9 | **5.5** | 140 MB/s sent, where an earlier test of the network alone gave 141 |
| three more, one at a time | the caches, 97 to 98% | 10.6, 9.4, 9.4 | **16.5 to 18.8** | 430 MB/s from its disk, a fifth of what such disks gave alone |
| two with 64 facets | the caches, 82% and 92% | 15.1, 11.0 | 11.6, 16.0 | |
| eight more, with three in the queue | the caches, 88 to 94% | 58 for all; 15 to 27 each | **24.0** | 650 MB/s from its disk, and 3.1 cores busy |
| predict, [packed](../docs/storage.md) | the store, for coordinates | 23.6 | **7.4** | 82 MB/s sent, 58% of the network |
| reading that back, through every node's API | the store | 61.0 | 2.9 | |

Errors were at most 4.4e-8 for inverts and 7.9e-8 for the predict. The other runs asked for 16 facets, where the planner takes 64.
A pass this short spends 2 s on planning and ending, and has only three units for each gridder, so gridders are busy for under half of it.
A queue fills those gaps. The aim asks for a minute or more on at most 256 cores, and this queue was 2 s shorter and had four cores more.
[Earlier code](large-runs.md) kept to both, and made 20.1 GB/s for 77 s. It predicted at 5.1 GB/s, or 3.2 without packing, and read back at 4.5.

    skyfacet simulate wedge --name wide --set directions=0.112 --shard I/64      # on machine I
    python -m benchmarks.at_scale invert wide --facets 16 > first.jsonl
    python -m benchmarks.at_scale invert wide --facets 16 --seconds 48 --at-once 3 > queued.jsonl
    python -m benchmarks.at_scale sample RUN... --share I/64 > samples-I.jsonl   # on machine I
    python -m benchmarks.at_scale judge samples-*.jsonl

### From 4 to 64 machines

The same machines then formed four smaller sites, which ran side by side. Each had one more machine to lead, 16 facets, and 2.7 GB of `wedge` for each node.
The rates are in MB/s for each node.

| machines | invert from the store | from the caches, the median of three | its gridders were busy | predict | generating and ingesting |
|---|---|---|---|---|---|
| 4 | 168 | 589 | 73% | 199 | 35 |
| 8 | 133 | 557 | 67% | 191 | 35 |
| 16 | 92 | 410 | 63% | 145 | 27 |
| 32 | 97 | 440 | 61% | 166 | 30 |
| 64 | 86 | 291 | 45% | 116 | 20 |

Errors were at most 1.6e-7. **From the store, the network is the limit.** Among 4 machines, three quarters of the bytes have a copy on the reader's own disk,
and among 64 hardly any. From 16 machines on, the rate is nearly level. **From the caches, these passes are too short.** One takes 4.7 s on 4 machines and 9.4 s on 64, where it
plans for longer, and waits for the slowest of many unequal machines and for the last few units to come from the store. With a queue, the 64 made 375 MB/s each.
The disks were too small to try a longer pass.

### Ingest from many machines

The 64 machines generated and ingested their 176 GB in 136 s, which is 1.3 GB/s. The median machine took 93 s. On other such machines it made 1.56 GB/s,
and each sent 116 MB/s, or 82% of what its network carries.

**Beside a pass**, those ingested 63 GB in 59 s (1.06 GB/s), while inverts of 86 GB from the caches took 25 and 18 s (4.0 GB/s).
So ingest takes most of a pass's rate when both share 4 cores and such a network.

**From Measurement Sets**, each machine of 4 cores sent its own set of 8 dumps of `karoo`, which is 2.1 GB of visibilities. Only the counts were checked.

| senders | seconds | the median sender | MB/s for each node |
|---|---|---|---|
| 4 | 67.5 | 63.6 | 31 |
| 32 | 104.8 | 69.3 | 20, or **64%** |

The median sender keeps 92% of its rate. But the 32 took from 32 to 103 s, and an ingest ends with its last sender.

    python -m benchmarks.many_senders write own.ms --sender I/32 --seed 7 --no-cross-hands \
        --set antennas=64 --set dumps=256 --set hours=0.08                        # on machine I
    python -m benchmarks.many_senders send own.ms karoo --sender I/32 --start-at TIME > sent-I.jsonl
    python -m benchmarks.many_senders rate sent-*.jsonl

### The main job on five machines

Each had 8 cores, 7 gridders and a share of the store. The data were all of `standin`, stored: 16.3 GB, for 8,192 pixels.
**The machines matter more than anything that we changed last**, so here is every run with those settings, in MB/s.

| | first invert, from the store | later inverts, from the caches | predicts | reading one back |
|---|---|---|---|---|
| five machines | 1,142 | 1,784, 1,762, 1,762 | 1,099, 873, 1,064 | 652 |
| the same, while our 65 others were at work | 838 | 1,632, 1,712, 1,718 | 776 | |
| the same later, when each link carried 210 to 300 MB/s | 845 | 1,498, 1,617, 1,551 | 842, 604, 769 | 728 |
| five others, whose links carried 290 to 550 | 1,340 | 2,098, 2,508, 2,390 | 1,276, 1,069, 958 | 642 |

Errors were at most 5.4e-8 for inverts and 1.1e-7 for predicts. The first row's inverts were checked only by their counts. Reading back is timed by the slowest machine.
Gridders were busy for 54 to 67% of an invert, and for 22 to 51% of a predict.

A predict is limited by the slowest machine's link, since each write waits for three of the five. It sends each visibility twice, in about 3 bytes.
On one set of machines, [finding and removing what else held it up](writing-to-a-busy-store.md) took it from 690 MB/s to 1,180 in the best trial.
An invert from the caches keeps the cores busy while it streams, and then spends 1 to 2 s on its last FFTs and on storing the image.

| other forms, on the first five machines | first invert | predict | reading back |
|---|---|---|---|
| three plain copies, of half the data, with 8 gridders | | 334, 289 | |
| a 3+2 erasure code, packed | 356, checked by its counts | 996, 948 | 509 |

So the code saves nearly half of the disk, but predicts no faster and reads at a third of the rate.

    skyfacet simulate standin --name main --set noise=0 --set extended=0 --shard I/5   # on machine I
    python -m benchmarks.at_scale invert main --repeats 4
    python -m benchmarks.at_scale predict main
    python -m benchmarks.at_scale read-back RUN --share I/5 --start-at TIME            # on machine I

**With 40 users** on five such machines, a small run takes 0.3 to 0.5 s alone. Most users had one run at a time, and four each kept eight in the queue.

| | small runs | the slowest 1%, for one at a time | for eight at a time |
|---|---|---|---|
| no fault, on earlier code | 237 in about a minute | 7.2 s | 17.7 s |
| the leading machine loses power after about 30 s, and stays off | 356 in 75 s | 13.1 s | 27.8 s |

No run failed, and the worst error was 1e-7. Two large runs shared the cluster at first, but had ended before the fault.
The command is `python -m benchmarks.sharing standin --seconds 75`.

### A 65,536-pixel major cycle

**The input was generated as it streamed**, so this does not test a store's bandwidth. It was `karoo` with 32 dumps at the true cadence:
1.02e12 visibilities with weights and flags, a w depth of 205, and one source in a corner. One machine of 8 cores led, and 32 had 7 gridders and two facets each.

| | seconds | GB/s | gridders busy | check |
|---|---|---|---|---|
| invert with Briggs weights, of which the density took 100 s | 547 | 15.0 | 76% | exact counts, and the source's own pixel; **no other pixel** |
| predict of points in every facet, **with its chunks dropped for want of disk** | 368 | 22.3 | 90% | 4.8e-8, on one sample of each of 1.4e6 chunks |
| invert with natural weights | 333 | 24.6 | 91% | 7.3e-8, at 641 pixels of all 64 facets |

We have no reference for Briggs weights at this size, which is why the last run was made. No checkpoint fell due, and no machine failed. In the Briggs run four
facets moved, so some workers held three and not two. One peaked at 7,595 MiB, where the plan has 6,187 for two facets and [9,000 for three](memory-after-moves.md).
Five minutes of dumps need 3 to 5 w-planes. Spread over four hours, the same
number would need 11, and by their plan twice the arithmetic and six times the exchange.

    skyfacet node --cores 7 --gridder-memory 2700MiB --facet-memory 10000MiB ...  # with benchmarks/dropping
    skyfacet simulate karoo --name big --set dumps=32 --set hours=0.08 --set sources=1
    python -m benchmarks.at_scale invert big --weight briggs:0 --checkpoint-seconds 900
    python -m benchmarks.at_scale predict big --dropping
    python -m benchmarks.at_scale dropped big FOLDER                              # on each machine

**Give the store room for checkpoints.** A round of them is 16 bytes a pixel, or 69 GB here, before the store's own copies.

### 500 nodes

500 machines completed three inverts in a row, on two occasions. **The input was generated as it streamed**: `karoo`, to 16,384 pixels and 64 facets.
About 475 machines had one core. Sixteen larger ones held the facets, and the rest led, ran the client, or ran etcd and Ceph.

| | visibilities | submit to complete, s | of which the pass, s | gridders busy | coordinator, cores | error; at faint pixels |
|---|---|---|---|---|---|---|
| the latest code | 3.33e12 | 206, 185, 193 | 177, 158, 160 | 71%, 79%, 79% | 0.33, 0.36, 0.32 | 3.5e-8; 1.9e-7 |
| earlier code | 2.56e12 | 168, 164, 165 | 136, 136, 135 | 78%, 77%, 75% | 0.47, 0.48, 0.49 | 2.8e-8; 2.4e-8 |

The busy share and the coordinator's cores are over the pass, without its planning. The earlier runs were checked at four pixels of every facet, and not ten.
In the latest, each run was planned while the one before it ended, and the first two passes overlapped by 22 s.
A gridder is idle for 30 to 35 s of a pass: [about 13 s in the tail, 4 to 6 s while facets finish, and 8 s or more while the generator starts](tail-on-500-machines.md).
The first of the latest passes also waited 23 s for a few units. In those runs gridders peaked up to 8% above their plan, though within their cap: [the plan did not yet count the generator](bugs/workers-pass-their-plan.md).

**Give a large site a few larger machines for its facets.** A facet's host pulls from every gridder. When 64 machines of one core held the facets, the network
lost many of their links and the run stalled. A node whose `--facet-memory` is at least four times the median takes facets in proportion to it, so here 16 machines
took all 64. Each received about 60 MB/s. The leader does no gridding, and Ray's head there takes 0.6 to 1.3 cores. Each member of etcd takes 1.2.
A leader needs six open files for each one-core node, and a facet worker one for each gridder.

    skyfacet node --cores 0 ...                                                   # on the leaders
    skyfacet node --no-lead --no-api --cores 1 --gridder-memory 2300MiB --facet-memory 12000MiB ...  # on the hosts
    skyfacet node --no-lead --no-api --cores 1 --gridder-memory 2300MiB --facet-memory 1000MiB ...   # on the rest
    skyfacet simulate karoo --name big --set dumps=104 --set hours=0.26 --set size=16384
    python -m benchmarks.at_scale invert big --repeats 3 > runs.jsonl             # then sample and judge, as above

**Faults cost more at this size.** In one further run of the earlier code, a frozen gridder's machine was given up after 8.8 s. Then the leader was frozen, which added **47 s**, and the answer was right.
Ray's new head took 11 s to answer, and 28 facets were rebuilt because their workers were greeted too late. The second of those is mended, but has not been tried again on 500 machines.
In the simulation, cutting a tenth of 500 nodes off from twelve hosts of facets adds 2 s to a pass of 103.

**This is not yet the true run.** That has 4,000 gridders, and reads stored data. With 4,000 simulated gridders, and so without Ray's cost, the coordinator takes 0.22 of a core, and with Ray it would
probably need a whole one. The journal has [every try](five-hundred-machines.md) and [the coordinator's load](coordinator-load.md).

### The capacity model

`skyfacet plan` estimates an invert on the cluster at hand, leaving out planning, other runs and faults:

    seconds = 2.31 x the plan's core-seconds / gridders
            + 1.28 ns x bytes read / nodes + 3.76 ns x bytes fetched from the store / nodes

With a remote store it gives a first pass, and a later one from the caches. The factors are these machines', fitted to nine runs.
Of 17 later runs of like shapes, 14 were within 20%. These are the 34 latest, on newer code and other machines, and again none was in the fit.

| | measured, s | error of the estimate |
|---|---|---|
| `wedge` from the store, on 4, 8, 16, 32 and 64 machines | 16.1, 20.4, 29.1, 28.0, 31.2 | **+53%**, +20%, -16%, -12%, -18% |
| from the caches on 4 and 8, six runs | 4.4 to 5.8 | **+53% to +102%** |
| on 16 and 32, six runs | 5.6 to 6.7 | **+36% to +57%** |
| on 64, five runs | 8.4 to 14.4 | -19% to +8% |
| `standin` on five machines, from the store | 19.0, 18.9 | +20%, **+21%** |
| from the caches, six runs | 9.1 to 10.4 | 0% to +13% |
| on five faster machines, four runs | 6.3 to 12.0 | **+44% to +91%** |

**So the estimate can be twice too long on a few machines.** It takes a node to be as slow among 4 as among 64. In these runs it was never too short by more than a fifth,
but among the 17 it was, by up to 41%.
[Fitting it again](four-to-sixty-four-machines.md#the-capacity-model) would make it too hopeful for large clusters, so we have left it.
Measure your own machines before you buy more: `python -m benchmarks.capacity` refits the factors, and with `--held-out docs/figures/scaling-later.jsonl` it prints these errors.

### What a day's 400 TB need

None of this has been run: it is arithmetic from the rates above. [The true run's plan](../docs/performance.md) has 5e13 visibilities,
1e6 core-seconds and an exchange of about 10 TB. With a weight for each sample, the 400 TB are 610 TB as stored.

| one invert on | from the store | from the caches |
|---|---|---|
| 64 machines of 4 cores | 16 hours | 6.0 hours |
| 190 of 4 cores | 5.3 hours, which is 20 GB/s | 2.0 hours |
| 500 of 8 cores | 1.9 hours | 0.6 hours |

| | in all | for each of 500 machines |
|---|---|---|
| the store, with three copies and a tenth spare | 2.0 PB, or 1.0 PB with a 4+2 code | 4.1 TB |
| one packed predict, likewise | 0.42 PB | 0.8 TB |
| the caches, to hold the whole observation | 610 TB | 1.2 TB, read at 61 MB/s or more |
| the network, for a pass at 20 GB/s from the store | 31 GB/s | 62 MB/s each way |
| the network, to ingest it in a day, with its copies | 21 GB/s | 42 MB/s each way |
| memory | 4 GiB for each gridder, and 8 GiB for each of 64 facet workers | |

So 500 machines with 8 cores, 40 GiB, 7 TB of disk and a link of 10 Gbit/s have room to spare, and could make a first pass and about thirty more in a
day. Ingest alone would keep 190 machines like ours busy all day. The network must carry those rates between all machines at once. Ours gave each of
5 machines 320 MB/s, and each of 63 only 141.

## What faults cost

`python -m benchmarks.recovery` measures the seconds that one fault adds to a job, from submit to complete. It
strikes at 15%, 50% and 85% of the job, once each, and checks every answer. The aim is a median of at most 10 s and a
worst case of 20 s, or a median of 15 s for a machine that leads everything. Each cell gives the median and the worst.

These are from separate machines, with five nodes of 4 cores and Ceph with three copies. The machines are virtual, and their speeds drifted by a third during the trials. Each figure is therefore
against the quickest undisturbed job of its series, and may be a few seconds too high. Each fault lasted 21 s. Every answer was right. Misses are in bold.

| fault | invert of 11 to 15 s | predict of 6 to 7 s | ingest of 12 s |
|---|---|---|---|
| a worker machine is silent | 5.7, 6.5 | 4.4, 5.4 | 3.4, 7.0 |
| its node crashes | 3.0, 6.0 | 3.0 at worst, in two trials | 0.4, 1.2 |
| its node is frozen | 6.1, 6.2 | 6.1 at worst, in two trials | 3.8, 4.1 |
| its link falls to 100 Mbit/s | 6.2, 11.5 | 3.5, 7.7 | 6.6, 17.5 |
| the leader crashes | 7.5, 8.3 | 7.6, 8.9 | 0.1, 0.6 |
| it is frozen | 5.4, 10.8 | 5.5, 9.1 | 2.9, 5.6 |
| its clock jumps forward by an hour | 0.0, 2.3 | 1.9 at worst, in two trials | 0.7, 0.8 |
| a storage machine is silent | 7.5, **30.2** | 6.7, **26.4** | 6.8, 7.8 |
| its disk falls to 20 operations a second | 6.4, 8.1 | 5.4, 5.6 | **13.4**, 19.4 |
| one machine leads Skyfacet, etcd and Ceph's monitors, holds part of the store, and is silent | 9.3, 10.4 | 7.5, 7.8 | 8.7, 10.3 |
| that machine's disk is full | 2.0, 4.1 | 1.0, 3.2 | 0.9, 2.5 |

The invert read stored data with no cache. The ingest had one sender, which hides some of a fault's cost. **Twice in nine trials, a silent storage machine stopped the store until it came back.**
Both were two minutes after the leader of Ceph's monitors had returned from a fault of its own, and the cause is not proved. [The likeliest](bugs/forgotten-fence-is-never-lifted.md) is fixed, and 20 repeats on one machine did not stop the store. We do not know why a slow disk twice cost an ingest so much.

| | aim | measured |
|---|---|---|
| longest that a node accepts no chunks while another machine fails | 10 s, or 20 s if the store loses its leader | 6.8 s; under 6.5 s. This was at the site of the ingests, whose store never stopped |
| a frozen leader, with 48 nodes on six machines | | 6.7, 5.1 and 5.1 s added to an invert of 17 s |
| a facet's machine at 65,536 pixels, one of twelve | a median of 20 s | 0, 5 and 11 s added to a stream of 61 s, with no checkpoint. The store's own variation hid this in the time to complete |
| false alarms in half an hour at full load | none | no worker retired, leader replaced or OSD fenced in 354 jobs. But **25 of 250 passes moved four facets** off a worker that seemed slow |
| what detection and the gridders' logs cost a pass with no fault, on machines of 4 cores | 3% | -1 ± 2% with generated data, and **6 ± 2%** with stored data |

A failover takes as long with 48 nodes as with five, because the lease and the start of a coordinator do not grow with the cluster. That does not hold at 500, where it must greet ten times as many workers. One trial [at that size](../docs/scaling.md) added 47 s, and the coordinator has since been made to wait for them longer.
The journal has [every trial](last-recovery-trials.md), and [those at 65,536 pixels](losing-large-facets.md).

These were measured on [earlier code](slow-and-repeated-faults.md), and not again:

| | aim | measured |
|---|---|---|
| a frozen leader, with five nodes on one machine | 10 s each time | 6.0, 4.4 and 4.6 s added to an invert of 9 s |
| the leader's clock is set back by an hour | as above | at most 2.3 s |
| one of 16 workers is lost and comes back every minute, for ten minutes | 80% of the rate | 92% of the rate between the faults |
| two of five storage machines are destroyed in turn | nothing lost | every byte read back, with no operator |
| deleted space is usable | 30 s | 12 s |

[Still earlier measurements](recovery-and-overload.md), on one machine:

| | aim | measured | `python -m benchmarks.` |
|---|---|---|---|
| one of 16 facet workers at a tenth of its speed | adds at most 25% | at most 10% in twelve passes | `slowdown` |
| checkpoints every 300 s | add at most 5% | at most 1.4%, scaled from short intervals | `slowdown` |
| 40 users offer 10 times the capacity | no budget passed, nothing dropped | met, with `Retry-After` on every refusal | `overload` |

A lost facet is rebuilt from [the gridders' logs](../docs/architecture.md). Units that are in no log are gridded
again, back to that facet's last checkpoint. Checkpoints become more frequent by themselves if faults keep coming.

## What the next fixes cost

`benchmarks.main_job standin --nodes 4 --cores-per-node 8` took turns at the two commits, with new seeds, on a quiet VM of 32 cores and a folder as the store.
Every answer was checked. Each median lies within the earlier commit's range. The host held up the second run of 111f88ec; without it, the invert may be up to 10% slower now.

| seconds | 111f88ec | ae45b422 |
|---|---|---|
| generating and ingesting | 21.95, 19.26, 16.85 | 18.18, 16.96, 19.55 |
| invert | 11.02, 13.46, 10.70 | 11.10, 11.88, 12.27 |
| predict | 13.00, 16.04, 10.34 | 11.72, 10.77, 10.78 |

## Later cut from the guide

### Generated data

These runs of `benchmarks.at_scale` generated `karoo` as it streamed, so they test no store.

| machines | pixels | visibilities | pass | seconds | gridders busy |
|---|---|---|---|---|---|
| 33 of 8 cores | 65,536 | 1.0e12 | invert | 333 | 91% |
| | | | invert with Briggs weights, checked at one pixel only | 547 | 76% |
| | | | predict, whose chunks were not stored | 368 | 90% |
| 500, nearly all of one core | 16,384 | 3.3e12 | three inverts in a row | 185 to 206 | 71 to 79% |

A default self-calibration of 1.0e11 generated visibilities, with 2,000 antennas, 1,000 sources and 8,192 pixels, took 55 minutes on 28 machines of 8 cores, of which five were lost meanwhile.
Its error was 1.01 times the thermal noise. [The journal](selfcal-on-32-machines.md) has its steps, beside the rehearsal's.

    python -m benchmarks.large_selfcal karoo --set size=8192 --set channels=2000 --set dumps=26

### A thousand nodes

A cluster of 1,027 nodes and 8,096 workers was packed onto 90 machines, without Ray's TLS, to measure the load on the leader and the catalog. In single runs, every worker was up after 92 s.
During a pass the coordinator used 0.9 cores, Ray's head 1.6, and each member of etcd up to 1.3. When the leader was frozen, the pass went on after 40 s.
Those calls still went through Ray, and waited for its new head. [Today's](../docs/architecture.md#calls) have not been run at this size.

Give each leader of such a site 8 cores and 16 GiB, and each member of etcd 4 cores. [The journal](a-thousand-nodes.md) has the commands and the worse runs.
