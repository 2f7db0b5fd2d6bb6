# Making a generated table once

**Problem.** On [64 machines](where-the-time-goes.md), accepting and planning a run took 98 s, while 512 cores idled. Its data were generated, and stored ones of that size took 9 s.
A profile showed 108 sorts of 14 dumps. Planning goes through the table of chunks six times, after the API has once, and each page of a generated table sorts two million rows.

## What was done

- A source keeps the first 256 MiB of pages that it makes, which is 160 such dumps. The latest would be no use, since the table is read from end to end.
- It makes four pages at a time, in 130 MB each. A page's sort also gives the count of its chunks, and its coordinates are made once and not twice.
- Footprints come from those pages, as they do for stored data.

The figures are for `karoo` with size=16384, channels=4000 and dumps=14, planned for 64 nodes, on four cores of a crowded machine. Every document of the run has the same checksum as before.

| | accepting, CPU s | planning, CPU s | both, s of wall |
|---|---|---|---|
| before | 15.1 | 51.1 | 51.1 |
| after | 10.3 | 14.1 | 13.3 |
| stored data | 4.9 | 7.6 | 7.9 |

Here one process both accepted and planned, so it made the table once. In a service the API and a worker each make it, which adds about 2 s.

## On the gridders

We believed that every gridder still sorted each dump in each pass, to count its chunks. It does so once, in 1.6 s, for up to 128 dumps. It now keeps the counts of any number.
What each pass did repeat was the design of the array, whose search took 0.43 s of the 0.7 before a gridder's first chunk. Its twelve measurements are now kept.

## Chunks are generated on the core

On [24 machines](the-short-schedule-on-real-machines.md) a dirty image took 520 ns of a gridder for each visibility, where generating takes 196 and gridding about 50. A fifth of the gridders' time was the kernel's.
We first took that for page faults. A profile on one machine showed 62% in switching threads instead. Generated chunks were read ahead by eight threads, as if they came from a disk, and each made thousands of small NumPy calls, all of which hand over the interpreter's lock.
They now count as being in memory, so the thread that has the core makes each when it wants it. Their coordinates are made one at a time, for the same reason.

| 9e7 visibilities of 300 sources, on two gridders of a crowded machine | user, s | kernel, s | wall, s |
|---|---|---|---|
| before | 131 | 106 | 96 |
| generated on the core | 64 | 1.4 | 32 |
| and in batches four times as large | 59 | 1.4 | 28 |

Each is one run, and the three images had the same rms to every digit. **This is a gain of the benchmarks alone**, since users' data are stored. It also lowers the limit with which a run on real machines is compared.

## Not done

- **Storing the table when the observation is registered** would only move those seconds out of the run, and would take ten minutes for the true size.
- **Sending gridders the counts** would save their 1.6 s once, for a new document that only generated data have.
