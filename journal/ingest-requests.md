# What limits an ingest once the reading is cheap

All figures are for 1.27e8 visibilities (1.02 GB in 2,016 chunks) through one API process, with a
directory store and SQLite. The machine was shared, at load averages of 20 to 160, so CPU-seconds say
more than wall times do.

I expected the disk to be the limit. It was not: with the store in memory an ingest took 10.8 and
9.9 s, and on the disk 10.5 and 10.2 s, while `benchmarks.disk` wrote 1,700 MB/s.

Chunks from a Measurement Set are small, 0.5 MB here, because sparse regions are cut finely. The API
held its GIL 30% of the time for HTTP, 16% for the catalog, 13% for checking values and 8% for the put.

| change, each alternated with the one before | API CPU-seconds | whole command, s |
|---|---|---|
| one chunk to a request | 16.5, 17.3 | 20.8, 19.3 |
| up to 16 chunks or 4 MB to a request, and one commit | 10.2, 12.8 | 13.3, 12.0 |
| the same, later | 13.5, 12.7 | 13.4, 15.3 |
| values checked in turns, and rows looked up ten at a time | 10.3, 11.0 | 13.1, 12.4 |

## What is left is handing over the GIL

Accepting a chunk gives up the GIL at each system call and at most NumPy calls. With the store in
memory, one thread took 1.05 ms a chunk. Sixteen threads took 2.99 ms, with 62 context switches for
each; checking values in turns brought that to 1.34 ms and 18. On the disk it is still 2.4 ms and 59.
A quarter of the process's time is the kernel waking threads, and confined to one core it needs 6.3
CPU-seconds instead of 9, but is no quicker.

Requests of 8 MB, or fewer at once, made no difference that showed above the noise.

So one API process takes these chunks at about 135 MB/s, against 290 MB/s for chunks of 8.5 MB. Four
processes on the same cores take them more than twice as fast as one. Two designs would lift the
limit, and neither was built: several API processes on a node, which needs shared budgets; or one
object for all of a request's chunks, which needs ranged reads in every store and a new table.
The first [was built later](ingest-on-many-cores.md).

## Start-up

Every reading process imported SciPy, by way of the writer of simulated sets: 0.4 s, twice in
series. A tiny `predict` spent 0.45 s importing astropy's WCS, only to read a linear matrix from a
header. `formats/fits_axes.py` now reads it, and a test compares it with astropy's.
