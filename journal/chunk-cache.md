# Computing where the bytes are

## The problem

Reading a GB from Ceph costs about 2.3 CPU seconds on loopback and 6 on separate machines, and their
network carries 0.3 to 0.5 GB/s. A self-calibration reads one observation many times. Reading a local
file past the page cache, with its checksum, costs 0.11 CPU seconds a GB.

## The cache

The options below were weighed by argument, and only the chosen one was built.

| question | chosen | not chosen, and why |
|---|---|---|
| what an entry is | one section of one chunk, in a file of its own | a whole object: its chunks go to different nodes, and a PSF needs no visibilities |
| its name | a hash of the object's key, the offset and the checksum | the checksum alone: it is not cryptographic, so one user could forge another's chunk |
| what is removed | a whole observation that has been unused for ten minutes | the least recently used entry: a repeated scan of more than fits would never hit |
| the bound | a ledger in one locked file, raised before each write | a process that owns the cache: it is one more thing to supervise |
| filling | the reading thread waits for the write, with a deadline | a queue behind it: that needs memory that the plan does not allow for, or leaves holes |
| a slow disk | a deadline on each request, and no new request while one is overdue | asking the store as well each time: that spends what the cache is meant to save |

The cache is **not filled at ingest**. That would be cheap only if the node that receives a chunk were
the one to grid it. But a sender's chunks follow time, while a unit takes one region of the uv plane
from all times, so each unit's chunks would be spread over all the nodes.

## Which node gets a unit

Each pass has its own plan, so a unit has no identity from one pass to the next. Hashing a chunk's
number to a node does not help, because a unit has hundreds of chunks. Asking the nodes what they hold
would add calls in proportion to nodes times passes. So the coordinator remembers the last three nodes
that read each of up to 2^19 chunks of an observation, and each unit goes to the node with most votes.
Three are kept so that passes with two or three alternating plans all hit. A new coordinator has
forgotten this, so on many nodes its first pass mostly misses.

For 7e7 chunks in 1e5 units on 500 nodes, that takes 3 MB, 0.5 s in a thread when a pass starts, and
23 microseconds for each unit. It needs no calls.

These figures are from the real scheduler in virtual time (`tests/scheduler/test_locality.py`), with
8 nodes of 4 gridders and 400 uneven units. Chance alone would give 12% hits. The two plans there cut one
order of chunks at different places, which is kinder than two plans that cut along different axes.

| pass | hits | duration over the ideal |
|---|---|---|
| the first | 0 | 1.02 |
| the same plan | 100% | 1.02 |
| another plan, of 530 units | 82% | 1.02 |
| either plan after that | 99% or more | 1.02 |
| with one node three times slower | 91% | 1.10 |
| with one node gone | 86% | 1.01 |
| plane by plane, with one node twice as slow | 94% | |

When units must go plane by plane, one may be taken early by at most as many places as there are
gridders. What that costs in extra folds has not been measured.

## Against a local Ceph

`python -m benchmarks.chunk_cache FOLDER wedge dumps=5` inverts 1.27 GB on four nodes of two cores, with
three OSDs, all on 8 cores and one virtual disk of a busy machine. Each line is one short pass of 16 or 17
units. Ceph's figure includes what it spends when idle, and the nodes' includes the gridding.

| pass | GB from the store | CPU s/GB in Ceph | in the nodes | seconds |
|---|---|---|---|---|
| no cache, three passes | 1.274 | 2.3 to 2.4 | 8.5 to 9.8 | 2.4 to 2.6 |
| first, filling | 1.274 | 2.6 | 12.8 | 3.4 |
| second | 0.161 | 0.8 | 7.0 | 1.9 |
| third | 0.076 | 0.7 | 6.7 | 1.9 |
| another plan, with 64 facets | 0.184 | 1.1 | 8.2 | 2.2 |
| the first plan again | 0.076 | 0.7 | 6.6 | 1.9 |
| the other plan again | 0.062 | 0.9 | 7.7 | 2.1 |

**Filling made the first pass 40% slower here**, so the cache pays only from the second pass on.
Most of that cost is for each entry, and these entries average 0.5 MB:

| size of an entry | CPU s/GB to write | to read and check |
|---|---|---|
| 0.2 MB | 5.8 | 1.15 |
| 2 MB | 0.60 | 0.19 |
| 16 MB | 0.27 | 0.11 |

Reserving room in the ledger for many entries at once, and appending small entries to shared files,
are the next things to try. [On separate machines](large-runs.md#units-that-wandered), the rule for taking another node's units had to change.

## Faults

In the simulation every node's cache is slow, full, emptied, failing or wrong at random, all the time.
In 10,000 faults with seed 2, a third of the chunks' bytes came from caches, and no promise was broken.
`tests/store/test_cache.py` does each of those things to the real folder.

One consequence was not foreseen: a cache can hide damage in the store. A run that finds a sound copy
completes with the right answer, where it would have failed. Only a scrub then finds the damage.

## Receipts

A predict's receipt used to hold each chunk's place and checksum, and each object's name. With chunks
sharing objects, that was still 105 bytes a chunk, or 7 GB for the true run, against etcd's quota of
8 GiB for everything. Those details are now an index in the store, at the price of one small put for each
unit. A receipt is 264 bytes for a unit of 700 chunks, where it was over 73,000, so 1e5 units take 26 MB.
A damaged index makes its whole unit unreadable, and is reported like any damaged result.
A regrouping's receipts already named an index in the store, and needed no change.
