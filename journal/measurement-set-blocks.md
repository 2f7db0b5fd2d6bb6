# Which samples of a Measurement Set to sort together

A set is in time order and chunks must be compact in uvw, so ingest sorts. In bounded memory a
block is either all channels of a few rows, or one band of many rows. The first reads faster and the
second sorts better. All figures are for `standin` (1,600 channels, so 7 bands of 229), on a shared
machine, one run each.

## What reading costs

Million visibilities/s in one process, from the page cache, with four correlations, `FLAG` and
`WEIGHT_SPECTRUM`, on one or two dumps:

| storage | 1 band at a time | 2 bands | all 7 |
|---|---|---|---|
| tiles of 32 channels x 64 rows | 10.0 | 10.9 | 15.7 |
| tiles of 1,600 channels x 20 rows | 2.4 | 4.3 | 14.7 |
| StandardStMan | 5.1 | 8.3 | 18.3 |

About half of the time is inside casacore. In the final form, narrow tiles gave 11.8 in one process
and 31.9 (255 MB/s) in four. Opening, with all checks and the fingerprint, took 0.8 s. The whole
`skyfacet ingest` of these 6.4e7 visibilities took 6.4 s with seven processes, start-up included,
at a load average of 23 on 32 cores.

## What sorting buys

The rows of all 64 dumps, cut each way and given to the planner (20 gridders, 5 facet workers, 1 GiB
each). The cost is the planner's estimate for one pass, not a timing.

| block | rows | chunks | mean box, share of grid | core-seconds | exchange, GB |
|---|---|---|---|---|---|
| 2^25 samples, all bands | 20,971 | 13,727 | 0.0065 | 2,265 | 30.8 |
| 2^26, all bands | 41,943 | 9,282 | 0.0053 | 1,349 | 14.7 |
| 2^25, two bands | 73,262 | 6,503 | 0.0044 | 992 | 10.6 |
| 2^25, one band | 146,525 | 4,207 | 0.0033 | 930 | 9.6 |
| 2^26, one band | 293,051 | 2,898 | 0.0025 | 877 | 9.3 |
| everything at once | 1,273,600 | 2,254 | 0.0012 | 624 | 5.9 |

## The first decision

Blocks of 2^25 samples. One band at a time where tiles are no wider than a band. Otherwise as many
bands as still leave 65,536 rows (or all the rows there are).

My first rule asked for only 16,384 rows, because the mean box was just twice as large. That was the
wrong measure: the plan costs 2.4 times as much. Going from seven bands to two adds about 330
core-seconds to the worst ingest, once, and saves 1,270 in every pass.

Sorting everything would save another third of each pass. It needs a scratch copy of the observation
on the client, or a second sort in the service; neither was built.

Since the cut depends on the tiling, and the k-d tree's ties may depend on the processor, the
fingerprint includes each block's sorted rows. An ingest cannot be resumed with a different cut.

## Reading once, through scratch files

That rule read a set with tiles of whole rows four times over, and such sets are the usual kind: our
simulator had been writing the narrow tiles that suited us. It now writes whole rows.

Now processes read runs of whole rows, once, and set them down band by band in scratch files. Other
processes then each sort one band of the block's 146,525 rows. So the cut no longer depends on the
tiling, and is the "2^25, one band" of the table above. For 1.27e8 visibilities in tiles of whole
rows, the command's processes took 46 to 48 CPU-seconds before, and take 15 to 17 (three runs each,
alternating; it includes the other changes in [ingest-requests](ingest-requests.md)). The scratch
files are about half of the cost of reading: 4.6 of 9.5 CPU-seconds in an early profile.

Not built: casacore's memory-mapped tiles, which can be chosen only for a whole process, turn a
truncated file into SIGBUS, and do nothing for an untiled set; and shared memory, which cannot
overflow to a disk. The scratch files have no names, so a killed ingest leaves nothing.

[Later](ingest-on-many-cores.md) the sort moved ahead of the reading, which lifted the limit of 2^25.

## A fingerprint cannot guard a resume

The fingerprint sampled a large set, so an edit between two tries could have mixed old and new data.
A full hash would read every set twice. Files' times would refuse a harmless copy, and trust the
file system's clock for days. So a resumed ingest reads everything, and compares each chunk's checksum
with the service's. Only a resume pays, and it sends nothing twice. Files' times guard just the gaps
between the reads of one try, when no lock is held; a false alarm there costs a resume, not the data.
The fingerprint now samples an eighth as much, and serves to refuse another source early.

## Known slow case

Few channels make casacore's cost per row dominate. A million rows of 4 and 2 channels, alternating,
in variable-shape StandardStMan cells: 5 to 8 s to open, 3 s to read, 20 s to export.
