# Why a predict on five machines was slow

## The problem

Five machines of 8 cores predicted `standin` into Ceph at 414 MB/s, against an aim of 862. Gridders were busy for a fifth of the time, and each
machine sent 125 MB/s where its network carried 320. A first invert made 743 MB/s.

We started five more such machines, and recorded each one's processor time by program, its disk and its network twice a second. We also sampled
the gridders' stacks, and noted when each call began and ended. Other users' machines shared their hosts, and took over a core from one or two of ours
for much of the time, so like runs differ by a tenth. The network alone carried 250 to 360 MB/s for each.

The unchanged code took 23.6, 24.4 and 23.3 s on these machines, and not 39. So the earlier machines were slower, or met the third cause below.

## What we found

**It was not the disks, the checksums or the OSDs' processors.** An OSD took 0.7 of a core, and under 0.1 of a core waited for the disk.
The tunnel and the kernel took about 2.5. A predict sent 4.5 GB from each machine, which alone needs 14 s.

1. **Small reads waited behind large writes.** A gridder spent over half of a predict opening its units: a median of 2.2 s each, and up to 15.
   Finding one chunk's coordinates took four round trips in turn, eight chunks at a time, and a full link raises a round trip from 2 ms to 20 or 90.
   Reads of Ceph's index took six times as long as reads of data. A gridder never had a second unit to overlap this with, because the rule that keeps
   a pass's tail short withholds it when there are only three or four units for each gridder.
2. **No read had ever used the copy on the reader's own machine**, although our guide said so. Of a first invert's bytes 72% crossed the network, where
   three copies on five machines should leave 40%. librados accepts a new `crush_location` after connecting, and ignores it. Our one measurement had read
   objects whose primary was local anyway.
3. **Second attempts could feed on themselves.** In one predict 506 objects had been written 749 times. A write that waits in its own queue looks late,
   its second attempt avoids the writer's machine and so crosses the network three times, and the others become later still. That run filled the store, as two had on the earlier machines.
4. **The cache's ledger kept all of a node's readers in one queue.** In a first invert they spent nearly half of their time waiting for its lock,
   which was taken three times for each chunk.

"Hardly a unit is durable for 8 to 15 s" was no separate cause. All the gridders write their first dense units at once, and share the links evenly, so all finish late together.

## What we tried

Each figure is one run, from submit to complete. The rows build on each other.

| | predict, s | first invert, s |
|---|---|---|
| unchanged | 23.6, 24.4, 23.3 | 18.7, 19.2 |
| 24 chunks opened at once, larger blocks of the table, remembered index entries, the cache's room in lots, and two writes under way where there were eight | 24.6 | 19.3 |
| reads from the local copy | filled the store, by cause 3 | 15.9 |
| no second attempt at a gridder's large writes, and four under way | 28.0 | |
| the cheapest dense units first, and the last at 85% of the pass | 24.6, and 25.4 with eight writes under way | |
| [rounded coefficients](packed-predictions.md#rounding), and the native packing loop | 16.6 | |
| a second unit sooner, and objects of 8 MB | **13.9** | **13.7** |

The runs of 15.9 s and 16.6 s came just after a restart, and lacked three or four gridders that were slow to start.

**We had expected the first two rows to be the cure, and for the predict they gained nothing.** Opening a unit fell from 2.2 s to 1.0, and the gridders then waited
as long for room to write. The network was the limit all along: every write waits for three of the five machines, so all go at the pace of the slowest link.
Only sending fewer bytes helped much. The earlier rows matter once that is done.

The last choices were compared again by the time from a pass's first unit to its last write, as three of the machines saw it.

| predict | seconds |
|---|---|
| neither the new order nor the second unit | 14.2 with objects of 8 MB |
| the order alone | 15.5 with 16 MB, and 13.6 with 8 |
| the second unit alone | 14.8 with 8 MB |
| both | 13.8 with 16 MB; 12.9 and 13.5 with 8 |

That is barely above the noise. We kept both, for a remote store only, since they also took a first invert from 15.5 s to 13.1 and 14.3, and left a cached one as it was.
Objects stay at 16 MB, which is half the entries in the index.

## Second attempts at a gridder's writes

| option | verdict |
|---|---|
| keep them, and bound the memory of all attempts' copies | built first. It left room for only two writes, and did nothing about cause 3 |
| allow a few percent of the bytes to be sent twice | a gridder writes only about 16 objects in such a pass, so any useful allowance is a large share. Not built |
| **none for a gridder's writes of more than half a megabyte** | chosen. It also removes the copy that a second attempt needs |

The price is that a write to a silent server now waits for the backend. Ceph marks the OSD down in about 5 s, and a second attempt helped there only if the key's index
entry was elsewhere. A silent S3 gateway can hold a write for up to 20 s, which we have not measured. Reads, uploads, tiles and checkpoints keep their second attempts.

## Memory, and a full store

Both backends' libraries copy what is put. So with a remote store a gridder now fills only half of its 128 MiB for writing, and the plan needs no new term.

The leak after a full store had a second cause. A refused write's error kept its own cause, whose traceback held the copy in a cycle of references. In a test, eight refused writes
left 269 MB. On the machines, three minutes of a full store had raised gridders from about 850 MiB to as much as 1,324, against a cap of 1,436. After the change the store
was full for five minutes, all 35 gridders lived, and the largest held 865 MiB where the plan said 1,321.

That run showed another trap. The store had been full only for a moment, while an earlier run was being deleted. But units that had lost one write left their other objects behind, and those
filled the store again, for good. A gridder now deletes them. That has a test, and has not been tried on separate machines.

## Reading back

It made about 520 MB/s on these machines, with the benchmark's one client on each machine at a full core. Python reads TLS in records of 16 KB, so one process receives about 115 MB/s.
The benchmark now reads in three processes, and makes 640 to 730 MB/s by its slowest machine. In the last such run the five took from 7.5 to 25 s.

## Other things that we tried

- **A 3+2 erasure code** should send a third less. It predicted in 16.4 and 17.2 s, against 14.8, 18.7 and 15.3 for copies just before, and its first invert took 45.7 s against 14.3.
  Every read then passes through a primary, which gathers it from three machines. We still recommend copies.
- **Eight gridders on the eight cores**, in place of seven, gained nothing: 9.9 to 10.4 s for a cached invert against 9.5 to 10.0, and 21.7 s for a predict against 21.0.
- **The primary on the writer's machine** was already in use for gridders, and the counters bore it out, with two bytes sent for three written. It would also save a third of
  the bytes of an invert's tiles, perhaps 0.2 s. We did not try that, because facet workers write checkpoints by the same client, and a lost facet's checkpoint would then always have lost its primary too.

## What is left

[The guide](figures-at-111f88ec.md#the-main-job-on-five-machines) has the final runs, on two more sets of machines. Predicts took from 12.8 to 27.0 s. In the slowest, one machine was losing 1.5 cores to its host,
and for the last 15 s the links were less than half used. We did not find what that tail waited for. Writes avoid a crowded disk, but not yet a link that is merely slow.
