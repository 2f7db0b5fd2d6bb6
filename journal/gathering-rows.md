# Getting a dump's samples into chunks

Ingest read a block of rows in order, set it down in scratch files, and read it back chunk by chunk
([how that came about](measurement-set-blocks.md)). That had two faults. A block was limited by scratch space to a
thirtieth of one dump of the true run, which made its chunks far too wide. And it reached only 270 to 325 MB/s on 8 cores.

## The options

The chunks follow from the uvw alone, so the question is only how to fetch their rows.

| | a true dump (2e6 rows by 16,000 channels) | nanoseconds a visibility, from the page cache |
|---|---|---|
| stage the whole dump | 384 GB of scratch | |
| stage one sub-band at a time | 48 GB of scratch, and tiles of whole rows are read 8 times | |
| **stage some groups of rows at a time** | 60 passes of 6 GB | 18 in casacore, and 12 bytes written to fresh pages and read back |
| gather each chunk's rows through casacore | no scratch | not tried: it reads a whole tile for each row, which is 40 times too much for `cored` |
| **gather them from the tiles' files** | no scratch | 13 in `pread` |
| gather them from a mapping | no scratch | not tried: a disk's error becomes SIGBUS |

Both bold designs are kept, because neither can do the other's work. Gathering needs a layout that we can address,
and stretches long enough to pay for a system call. Staging takes anything that casacore or zarr can read.

Reading casacore's files ourselves is a risk, so `formats/ms/tiles.py` accepts only the simplest case: one column to a
file, one shape, rows in order, little-endian. It also compares three rows with casacore's each time that a set is opened.
That comparison alone would not be enough: a set whose cells were given their shapes out of order passes it, and is caught by the size of the
storage manager's index. The tests have such a set.

Gathering reads at random, which is harmless in the page cache and ruinous on a disk. So the rows of a block are first read ahead in
the order of the disk, and gathering is used only if they fit in memory or a row is itself a long read (512 kB in the true run).
**Every timing here is from the page cache.** Neither design has been timed on a spinning disk or a parallel file system.

A first version also gathered each row's time, antennas and flag through casacore. That took 8 of its 39 ns, since
those columns are stored in buckets of many rows. They are now read once for each block, in order.

## Where the time goes

`cored`, 5.1e8 visibilities, the whole command, on a quiet machine of 32 cores. Each figure is the first ingest into a new cluster, three times over.

| the API writes | cores | ingest, s | processor seconds | the invert that follows, s |
|---|---|---|---|---|
| through the page cache (814a026) | 8 | 9.6, 7.3, 6.5 | 58, 42, 36 | 6.7, 6.4, 6.0 |
| past it, with `O_DIRECT` | 8 | 7.6, 7.5, 6.4 | 44, 42, 35 | 7.6, 7.4, 6.2 |
| through the page cache | 32 | 6.4, 5.4, 5.0 | 113, 70, 67 | 4.1, 4.1, 3.6 |
| past it | 32 | 5.2, 5.0, 5.2 | 67, 67, 66 | 4.4, 4.0, 4.0 |

We expected `O_DIRECT` to win, since fresh pages are dear on these machines. It won only in the very first run, and the invert
then had to read from the disk. It was not kept.

On 32 cores the disk is the limit: 6.2 GB are synced in about 4 s. A second ingest straight after the first took 5.6 to 10.8 s for the
same processor time. On 8 cores about a third of the time was idle. About a second is starting Python and surveying the set, and each sending
process waited while its request was made durable. There are now three of them for every two cores.

That change was timed only on a slower machine of 8 cores, where an ingest took 139 to 150 ns of processor a visibility and not 75. It kept
6.6 of the 8 cores busy, against 5.5 to 6 before, and reached 348 to 385 MB/s. Staging was to be timed there too, but its disk was too small.

A native loop for reading and reducing to Stokes I might save 12 of the 75 ns. It was not written.

## When each way is used

Whole dumps are sorted by their uvw, and their samples are then fetched in one of [two ways](gathering-rows.md).

| | when | scratch space |
|---|---|---|
| gathering | data, flags and weights are each tiled by themselves, in one shape of at least 128 channels; and the sorted dumps fit in the page cache, or a tile holds 256 kB of one row | none |
| staging | otherwise | up to 13 GB in `TMPDIR` for each Stokes parameter, and for a Sisco column, room to decompress one file's |

A dump of over 5e8 visibilities is staged in several passes, so write it in tiles of whole rows, or one file for each sub-band. A sending process holds under 1 GB, and the command about 200 bytes for each row that it is sorting.
