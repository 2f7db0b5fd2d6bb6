# Planning the true run on several cores

**Problem.** The true run waits about three minutes for its plans, which one thread makes, and then exports its images for seven or eight. Together they are 0.2 of its hours.

## Where planning's time went

This is a profile of a self-calibration of 7.3e7 chunks, for 500 nodes, with the rehearsal's table in memory.

| CPU s | what | now |
|---|---|---|
| 47 | halving units | Batches of cuts, and the fields of boxes, share up to six threads. |
| 47 | choosing two samples, of which 24 went to the stand-in for the store | Chunks are sorted by the number of their band, which is a radix sort. Repeated times are dropped without a sort. |
| 61 | judging chunks and merging them into groups, with 12 for that stand-in | Three batches are merged while the next is read. Outlying rows are looked for in blocks that stay in the cache. |
| 11 | ranking layouts | As before: it is mostly Python. |

**The rehearsal does not see the largest cost.** A stored table has 18,000 pages, which planning read seven times, one page after another. At 5 ms a page, which is a guess for Ceph, that is ten minutes.
A remote store is now asked for 16 pages at once, so that a reading of 6.4 GB should be bound by the link, at 5 s. A sample of up to six million chunks keeps its own rows, so there are five readings. This was not timed on a real store.

## The gain

Both took turns once, on four cores of a crowded machine, with the stand-in's copying mended in both. Every document has the same checksum.

| | s of wall | CPU s | peak GB |
|---|---|---|---|
| before | 144 | 143 | 7.5 |
| after | 110 | 150 | 6.8 |

We had expected half. The threads' own cost took back the CPU time that the sorts had saved, and other work held a part of those cores. Eight idle ones were not tried.

## Not done

- **Planning beside the first passes.** The samples' plans take their facets from the plan of all the data, and a run is admitted by the room that all its plans need. So nothing can begin sooner without accepting a run that may not fit.
- **The export** writes 15 files of 17 GB on one client, whose disk alone needs 260 s for them. Only the PSF is final before the last step, so overlapping could hide a fifteenth. [Its other costs](exports.md) are as they were.
