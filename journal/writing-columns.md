# Writing a set's columns at the disk's rate

## The problem

A predict to MODEL_DATA took 40 s on a quiet machine of 32 cores for 1.9e8 visibilities, whose invert to FITS took 4.6 s. Two cores were busy on average.
The figures below are for `cored` with 3 dumps, on four cores of a busy Xeon: 4.8e7 visibilities, a set of 2.2 GB and a column of 1.5 GB. They are single runs under a profiler, so allow a quarter.

**The floor** is writing the column once. Eight threads wrote and synced 1 GiB in 0.78 s past the page cache, for 0.05 CPU seconds, and in 0.84 s through it, for 0.64. So the column takes 1.1 s.

| seconds in `write_model_column` | before | with threads | and predictions fetched in parcels |
|---|---|---|---|
| fetching the chunks | 2.5 | 2.3 | 1.0 |
| sorting them, in the main thread | 1.0 | 0.2 | 0.1 |
| filling the column | 1.9 | 1.0 | 1.0 |
| syncing it, and the commit | 1.3 | 0.6 | about 0.6 |
| all | 6.2 | 4.4 | 3.0 |

## The options

| option | verdict |
|---|---|
| Several processes, which each fetch chunks and write tiles | A prototype did so for one window, with the whole prediction in shared memory. But a fork holds the set's files open, which is just what an export must refuse, and a library may not fork. A killed command would also have to take its writers with it. Not built |
| Write each chunk's rows in place, with no sorting | It saves the scratch files, but makes unaligned writes all over the file, which must go through the page cache and take turns. Not built |
| The page cache, with an early start of writing back | As quick here, for twelve times the processor time. It is the fallback where direct writes are refused, though without that early start |
| **Threads in one process, with one native loop that copies stretches** | Chosen. The commit and its guarantees are untouched, and a kill leaves no process behind |

**Sorting.** Each chunk used to be cut for each slab in Python, so the work grew with chunks times slabs, and slabs had to be large. Now a slab's worth of chunks is sorted by row at once. Slabs are a quarter of the size, and four are made at a time.

**The file.** Casacore fills a new column's file with zeros when it is flushed, which would double the writing. Patching its header was the other way to avoid that, but depends on the format's details.
Its descriptor is pointed at `/dev/zero` instead, and our file is a new one under the same name, so nothing that casacore has open or mapped can reach it. The discarded zeros still take 0.08 s a GB, or 0.26 for a column that has no fixed shape.
Once the draft is closed, casacore reads three rows of each such column, and they must be the bytes that were given. Flags, and columns whose cells have several shapes, are still written by casacore.

A draft's column can therefore not be read back, so the checksum that marks it as ours is taken as it is written. A restore gave its rows field by field, which changed that checksum and failed a test. It now gives them in order.

## Corrected data

With that writer, such an export still took 18.6 s. I expected the arithmetic and the two reads of DATA to be the cost. But 7.7 s went on checking each chunk's times and antennas against scattered rows of the set, with a new read of the antennas' names for each.

| seconds | before | now |
|---|---|---|
| comparing the set with what was ingested | 12.0 | 3.6, of which 1.9 is fetching it |
| correcting | 3.9 | 2.0, of which 1.2 is the gains |
| the whole command | 18.6 | 8.2, and 1.9 more if an earlier export's column must be recognised |

Both have the same checksum. Gains are still evaluated in the main thread, since a table of them is not promised to be safe in several.

## Faults

The trial that kills an export at each write follows only the main thread. `tests/formats/test_ms_column_file.py` fills the disk and kills the process inside the writing threads, and checks short writes, refused direct writes and a file that casacore would misread.

## Tried, and not kept

- Making malloc keep large buffers, as senders do: 5.2 s against 4.9, with as many page faults.

## What is left

Fetching and writing still take turns, since any chunk may hold the first row. Chunks of a long observation come block by block, so the first block's rows could be written while the next is fetched.
Stored chunks are fetched one request each. An export takes about 0.75 GB of memory.

## Whole commands

513317c5 and this code took turns three times on that set, on four cores of a machine that was crowded with other work. The commands and their checks by direct sums were those of `benchmarks.whole_commands`, and no error passed 1.6e-7.
This code also has the other changes of the same days, to imports, uploads and the transform. WSClean had four threads and an accuracy of 1e-6, and its answers were not checked.

| seconds | 513317c5, with a cluster up | now | now, with no service | WSClean |
|---|---|---|---|---|
| ingest | 4.6, 4.5, 4.6 | 3.2, 3.6, 3.0 | | |
| invert to FITS, with its ingest | 8.0, 8.2, 8.5 | 7.0, 6.5, 7.3 | 8.5, 8.6, 8.3 | 34, 33, 28 |
| the same, once ingested | 6.0, 6.3, 5.9 | 4.6, 4.5, 5.2 | 6.6, 6.7, 6.5 | |
| predict to MODEL_DATA, once ingested | 13.0, 13.7, 14.1 | 7.5, 8.1, 8.7 | 9.3, 10.8, 10.8 | 30, 43, 26 |
