# The order of rows, for input that arrives in time order

## The problem

Every large figure rested on chunks that the simulator had sorted over the whole observation. A real
ingest sorted 66,052 rows together, a thirtieth of one dump of `karoo`. Planned from such chunks, the
users' run was refused: it asked for gridders of 22,866 MiB. `karoo` itself was too easy as well, with one
w-plane and no weights.

A sender can sort the uvw of a whole dump, or of a bounded block of dumps, but not the observation.

## Options

**A k-d tree over each dump**, as before but with more rows. Its chunks were 1,368 cells wide at the
median and 8,290 at worst, and the run was still refused. It cuts at medians, so the chunks of one dump
do not line up with those of the next. It also finds a chunk's rows only by sorting the whole dump,
which generated input cannot afford.

**A shuffle across dumps.** It reads and writes 400 TB once more. The service has one, for archives that
push chunks with no knowledge of the uv plane, but ingest turned out not to need it.

**Fixed polar cells (chosen).** Rows get a 32-bit key from their radius, direction and slope, and a cell is
halved until it is small enough. A row's track is radial, so a cut in direction crosses no track, and it
is at the same place in every dump and sub-band. Sorting a dump of two million rows takes 0.06 s for the
cuts alone. The key uses only correctly rounded arithmetic, so all machines cut alike.

With it, the true run has 7.3e7 chunks and an exchange of 2.4% of its input.

## How small a chunk

Ingest does not know the image, so it cannot measure a chunk in cells. The rule is that a chunk's
visibilities times its width, as a share of the longest baseline, stay below a constant. The planner's
estimates for `standin` on 8 gridders, in nanoseconds a visibility, with the number of chunks:

| samples in a block | constant 2^13 | 2^14 (chosen) | 2^15 |
|---|---|---|---|
| 2^28, 8 dumps | 51.2; 21,390 | 51.4; 14,022 | 50.5; 9,012 |
| 2^29, 16 dumps (chosen) | 49.2; 18,054 | 49.4; 10,764 | 50.5; 6,954 |
| 2^30 | 51.4; 14,964 | 49.1; 9,558 | 48.6; 5,514 |
| everything | 49.9; 13,632 | 47.8; 8,148 | 47.9; 5,286 |

The optimum is flat, and `wedge` varies only from 14.0 to 14.7. Blocks of 2^29 are the smallest that come
within 5% of the whole sort. Then the real transform, by `benchmarks.time_order`, with every unit of both
plans taking turns on 8 cores. These are CPU nanoseconds a visibility, the mean of both directions:

| | time order, three rounds | sorted | median ratio |
|---|---|---|---|
| `standin` | 40.9, 39.4, 39.8 | 39.8, 39.3, 39.6 | 1.005 |
| `wedge` | 13.6, 13.1, 13.3 | 13.7, 13.4, 13.7 | 0.978 |

Then whole inverts through the service, of generated input, on 8 cores of a machine with a load of 100. These
are the CPU seconds of all the cluster's processes, generating included:

| | time order | sorted | ratio of the means |
|---|---|---|---|
| `standin` | 135, 149, 144, 143 | 144, 139, 137, 136 | 1.03 |
| `wedge` | 65, 54, 53, 65 | 64, 63, 60, 60 | 0.96 |

Both images of `wedge` matched the closed form to 4e-8. By the clock, time order took 9.3 to 15.5 s against 9.6
to 11.8 on `wedge`, and 40 to 52 s against 39 to 53 on `standin`, which shows only that the cores were shared.

Repeated on cores of their own, the means by the clock were 1.02 on `wedge` and 1.07 on `standin`, whose three
rounds gave 1.15, 1.04 and 1.03. The service has a cost for each chunk that the transform alone does not show, and
time order has a third more chunks. If `standin` proves to miss the 5%, blocks of 2^30 samples are the next thing to try.

## What failed

- **That one rule would do at the rim.** The outermost chunks of `karoo` had 30 to 100 rows and were 6,000
  cells wide, and a few in each dump needed more than a gridder's memory. Cutting those into parts means
  reading their coordinates, and the true plan was stopped after ten minutes of that. Many channels imply
  a large image, so wide chunks are now made smaller again in proportion to the channels. That added 3% to
  the chunks, and the true run needs no parts.
- **Whole rings.** An outer octave of 61 rows was one chunk that spanned the grid, and a 5,000-pixel plan
  was refused on 1 GiB. Rings of more than 16 rows are now always cut into eighths of a turn.
- **A cache of 256 dumps' cuts** in the simulator. A unit of the true run visits more dumps than that, and
  not in order, so each chunk sorted its dump again.

## Making `karoo` true, and cheap

A weight for each sample would have ended two things that a run of 1e12 visibilities depends on: the sum
of the weights without generating them, and the closed form that checks the image. So a sample's weight is
its row's factor times one of 256 spectra, which repeat every eight channels outside two flagged bands.
Sums of weights then cost one look-up for each row, and the closed form one more small matrix product.
Nothing in the service compresses weights, so it gains nothing from the pattern.

Generating takes 6.2 ns a visibility, weights and flags included. It was about 10 without them, in
chunks of 256 channels: the fixed cost of a row is now spread over 2,000.

## What is still wrong

- Adding a generated observation and planning it each visit every row: about 0.1 s and 0.25 s a dump. That
  is seconds for the 32 dumps that make 1e12 visibilities, but minutes for the whole true run.
- A block of dumps that are hours apart is cut by slope too late for a vast image. With 60 antennas and 4
  dumps at 65,536 pixels, chunks are hundreds of layers deep. Facets would have folded their planes again and
  again, for half an hour, so the planner cuts such chunks into parts, about three each.

## The rules as they stand

| step | rule |
|---|---|
| `dump_blocks` | A **block** of dumps is sorted together: at most 2^21 rows and 2^29 samples, but at least one dump. That is one dump of `karoo`, or 16 of `standin`. |
| `channel_blocks` | A **sub-band** spans 8% of the frequency, or 4% where channels are plentiful. It has at least 32 channels and at most 2,048. |
| `group_rows` | A **group** is the block's rows in one cell of a polar grid. A chunk is one group in one sub-band. |

A row's channels lie on a ray through the origin, so the grid's axes are the **radius**, max(|u|, |v|);
the **direction**; and the **slope**, w over the radius. The last two do not change with frequency.
Each octave of radius is halved along these axes in a fixed sequence, until a chunk's visibilities
times its width, as a share of the longest baseline, are below 16,384, and further at the rim if channels are many. So chunks are large where rows
are dense and small where they are sparse. The places of the cuts never depend on the data, and chunks
of different dumps and sub-bands therefore share their edges in direction.

| | chunks | median visibilities | median width, in cells of 1 / field |
|---|---|---|---|
| `standin` | 10,800 | 190,000 | 270 |
| `wedge` | 4,400 | 470,000 | 70 |
| `karoo`, for each dump | 47,000 | 690,000 | 880 |
