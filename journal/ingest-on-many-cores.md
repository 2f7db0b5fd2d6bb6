# Why ingest did not get faster with more cores

A Measurement Set took as long to ingest on 16 cores as on 8, and one node took in under 200 MB/s.
Unless it says otherwise, each figure is the whole command for `cored` with 12 dumps: 1.9e8
visibilities, 8.7 GB in the set and 2.3 GB in the store, since its weights vary along a row. The
**busy** machine is 8 cores of a shared Xeon, where like runs differ by 30%; the **quiet** one is in
[performance](../docs/performance.md). I sampled how many cores were busy five times a second or so,
which showed more than any profile.

## The senders

A block was sorted one band at a time, each in one process. So at most five processes could send, each
held its whole band in fresh memory, and that memory limited how many rows were sorted together.

The order depends only on uvw, which opening the set has already read. Now each reader is told its
rows' groups, and sets them down in that order. Any process can then make any few chunks from one
stretch of each scratch file. The whole set is one block, of 1,430 chunks instead of 1,780. The
command's CPU-seconds went from 33 and 40 to 25 and 24. The invert took 7.9 and 8.1 s, against 8.1 and 8.5.

The price is that nothing is sent until a block has been read: about 1 s on the quiet machine.

Not built: a mapped scratch file from which senders gather rows. It saves a copy, but reads at random
when scratch does not fit in memory, and turns a disk's error into SIGBUS.

## One API process

With those senders, one node of 8 cores still took 15.0 and 17.0 s, with three cores busy. Of the time
that the API held its GIL, 44% went on receiving and copying bodies, and the worst line was the first
touch of a fresh buffer.

| one node of 8 cores, busy machine | seconds |
|---|---|
| one process | 15.0, 17.0 |
| and glibc keeps freed buffers, in it and in the senders | 10.5, 9.7 |
| four processes | 6.7, 8.0 |

| how several processes could share a node | |
|---|---|
| `SO_REUSEPORT` | the kernel goes on giving connections to one that hangs |
| a port for each | every firewall and node record changes |
| uvicorn's workers | one more process, and each imports everything again |
| **forks that accept from one socket** | one that hangs takes nothing new; the supervisor still watches one process |

Only the last was built. The budgets of bytes are divided among the processes, so a node holds no more.
A fork that hangs is not replaced while another answers; the node is then merely slower.

## The catalog's fsync

Now the quiet machine took 4.4 s on 8 cores, 4.4 to 4.7 on 16, and **6.7 to 7.1 on 32**, with about
five cores busy while it sent.

I blamed the two fsyncs of each small chunk, and was about to store a request as one object. A trial of
the bare system calls said no. In MB/s, twice each, with 16 writers:

| files of 1.6 MB, as the store writes them | one folder sync for four | four written, then synced | files of 6.4 MB |
|---|---|---|---|
| 1,287, 1,166 | 1,680, 1,586 | 1,507, 823 | 1,032, 1,152 |

The API's threads were waiting as long for the catalog as for the store. SQLite's commits went one at a
time, each with an fsync that queued behind the chunks, so more senders made every commit slower.
Commits that wait together now share a transaction. Beside 16 writers, 400 commits from 32 threads
took 2.9, 3.9 and 4.0 s before, and take 1.0, 1.1 and 1.2. etcd does the same by itself.

## Start-up

- Senders were spawned, and each imported everything again. The command now forks them, if it has no
  other thread. A library cannot know that its caller has no table open, so it still spawns.
- Opening a set read most scalar columns two or three times, through views that cost as much to make.
- Each client, so each sender, loaded the trusted certificates: 55 to 110 ms, with no TLS in use.
- `invert -o` imported astropy after the run, for 0.3 s. It now does so during the run.

## What did not help

| | |
|---|---|
| Stokes I with integer gathers and masks, in place of strided complex sums and boolean indexing | 2.9 to 3.4 CPU-seconds, against 2.6 to 3.6 |
| pieces of 2^13 to 2^16 samples from casacore | 4.1 to 5.0 CPU-seconds in casacore, in no order |
| casacore's mapped tiles | 2.9 to 3.9; not worth the SIGBUS. Its `buffer` option took 5.1 to 6.5 |
| requests twice as large, and half as many at once | 6.3 to 6.6 s, against 6.8 to 7.0: too little, and worse for a lone sender far away |

What is left has no hot spot. About a third is casacore and Stokes I, a third is the API, and the rest
is scratch files and sending. A native Stokes I might save a twentieth of it, and was not written.

## All together

One node of 8 cores on the busy machine, alternately: 14.3, 14.1 and 15.6 s at `78f3b10`, and 6.3, 7.3
and 6.9 s at `c456722`. All processes together used 52 to 57 CPU-seconds, and now use 34 to 40.

## Still unexplained

Sharing commits did not make the quiet machine's 32 cores faster than its 16. At `682d234`, with four
nodes, in this order, each cluster taking the set twice:

| cores | seconds | CPU-seconds | of them the kernel's | the disk was busy, s | then `dd` synced 2.3 GB in, s |
|---|---|---|---|---|---|
| 16 | 8.7, 6.3 | 92, 38 | 73, 20 | 1.5, 2.7 | 5.0 |
| 32 | 6.7, 5.8 | 61, 39 | 40, 19 | 1.5, 1.5 | 1.3 |
| 16 | 5.1, 4.8 | 34, 32 | 15, 14 | 1.3, 1.4 | 0.6 |

A new VM's first ingest is slow on any number of cores, in the kernel; I take that for the first touch
of memory, and the worst run beside WSClean was such a one. But later runs keep only seven cores busy
on average, and the disk for a quarter of the time, so something is still serial. My guess is the one
process that serves SQLite, with a thread for each of several calls a request; on the busy machine the
API's threads still spent a quarter of their time waiting for it. The same ingest with etcd would tell.

### The catalog was only part of it

That server [has since been replaced](status-latency.md). I timed the parts of each request, of 6.5
chunks on average, for 5 dumps on 6 cores of the busy machine; one node, then three:

| ms | the catalog | checking the chunks | the store's puts | the server's CPU-seconds |
|---|---|---|---|---|
| `81b8b8f` | 26, 28 | 27, 19 | 65, 57 | 1.0, 0.9 |
| `1b47d4e` | 11, 9 | 22, 18 | 70, 57 | 0.4, 0.4 |

Six ingests on one node took 4.1 to 4.7 s before, and 4.0 to 4.2 after. So the catalog was a quarter of a
request, and two thirds are now the puts, at 9 to 11 ms a chunk, one after another. About 1.2 s of the
command also use little more than one core: importing and opening the set, and then sealing and exiting.
Whether those two are what stops a Measurement Set on 32 cores was not measured.

There, `main_job`'s ingest of `standin`, generating included, took 38.7, 28.7 and 26.4 s at `30c1d17`,
and in turn 12.9, 18.3 and 20.4 s at `fc8722b`. Other changes also lie between those two.

## A leaner sender

`cored` with 3 dumps has 4.8e7 visibilities, 2.2 GB in the set and 0.57 GB in chunks. These are CPU seconds to make and hash all its chunks from the page cache, on a busy Xeon. The chunks' bytes are the same in every row.

| | seconds |
|---|---|
| before | 1.63, 1.69 |
| a tile's offsets and its flags' bits in the native read, and Stokes I for four channels at a time | 1.36 |
| and pieces of 2^15 samples, which stay in the cache | 1.25 |
| pieces of 2^14, and of 2^13 | 1.34, 1.53 |
| the floor: the kernel's copy of 2.2 GB | about 0.7 |

Stokes I fell only from 0.47 s to 0.35, under a profiler. Cutting rows into chunks takes 0.24, and could go if the read wrote straight into each chunk.

A command now forks a sender for every 4e6 visibilities, where it took one for 1e7, which suits spawning. On 32 cores a set of 6.4e7 had six senders, and kept under four cores busy. The gain was not timed there.
A sender with one process now prefers its own machine's API, as its subprocesses did.

With uploads sent from the sender's own memory and [read straight into the API's](checking-uploads.md#with-the-read-back-what-is-left-to-remove), that set took 2.6, 2.4, 2.3 and 2.5 s on four cores, in turn with 513317c5's 3.8, 3.4, 3.1 and 3.3.
That is 1.3 to 1.5 times as fast, so those changes gained nothing that shows here. The set was in memory, and the observations were not imaged.

| tried or considered | verdict |
|---|---|
| a lone sender that reads its next batch while it uploads | Built, and dropped. After a bad chunk or Ctrl-C, what had been accepted depended on a race, which two tests forbid. It serves only small sets |
| letting `invert OBS.ms` follow its own ingest | Not built. On four cores the ingest leaves no core idle while it sends, and on 32 the pass is the shorter part |
