# Reading, accepting and sealing chunks

Figures are from one core of a shared, busy machine.

## Reading

80 chunks of 8.5 and 12.7 MB from the page cache, checksum included, three kept alive; two runs:

| | GB/s | page faults a chunk |
|---|---|---|
| `read_bytes` | 1.36, 1.35 | 480 |
| `bytearray` and `readinto` | 1.12, 1.10 | 480 |
| `numpy.empty` and `readinto` | 1.35, 1.55 | 94 |
| `mmap` | 4.75, 4.62 | 7 |

We expected page faults to be the cost, but a fifth as many gained little. `mmap` is three times as
fast and was rejected: mapped bytes can change after their checksum has been checked, and a disk
error becomes SIGBUS. The copy costs about 5 ms a chunk. We read into `numpy.empty`.

## Accepting

For a 12.7 MB chunk, validation and checksums take 5.7 ms (2.2 GB/s) and copy no samples. The
durable put takes 18 to 30 ms, of which 10 to 21 are kernel time. From end to end, one thread
accepted 169, 201, 328, 383 and 269 MB/s in five runs, or 191, 235, 448, 537 and 341 MB for each
second of CPU. The aim of 500 MB/s a core is mostly missed, and the kernel's share of the put is the
largest cost. Direct I/O has not been tried.

## Sealing

Sealing scans the rows and then commits. A chunk numbered beyond the end, accepted between the two,
would be acknowledged and dropped. A "sealing" state would close the gap, but a crash would leave
the observation stuck in it. Instead every accept rewrites one key, whose version the seal expects.

A flat table for 1e7 chunks is 800 MB, too much for each gridder. In pages of 4,096 rows, the list
of pages is 308 KB, the first row arrives in 3 ms, and all footprints load in 1.5 s.

Sealing first scanned every row at once. Rows are now keyed by their page, with a mark for each page
that has any, and are read a page at a time: once to count them, and again to write the table, so
that a refusal stores nothing. A `limit` on scans would have changed the contract of three backends.
`python -m benchmarks.sealing`, SQLite in memory-backed files, at a load average of 60 to 200:

| chunks | one scan | page by page |
|---|---|---|
| 1e6 | 15.0 s, 601 MiB | 10.5 s, 3 MiB |
| 1e7 | not tried | 114 s, 4 MiB |

The times include clearing the rows. It has not been tried on etcd at these sizes. The list of
received chunks, which a resumed ingest asks for, is still one answer.

## The layout

A request's chunks are checked, put end to end in one object, read back, and named in one commit. Only then are they acknowledged.
That commit also counts their bytes for the owner's quota. While an ingest flows, a request costs etcd [that commit and one read](one-commit-an-upload.md), whatever its size.
Each full page of 4,096 names moves from the catalog to a table in the store, which has a copy under `spare/`.
A mended chunk is stored beside its object, under a key that ends in `-replaces-OFFSET`.
