# Selections, sub-bands and Stokes parameters

**Problem.** Images of part of an observation, or of several, must keep the proof of exactly-once, and
the plain invert must gain no work. The 400 TB observation has 17.9 million chunks, so a gridder cannot
scan its table to learn which are selected.

## A view is an observation

| option | against it |
|---|---|
| teach the planner and every pass about selections | each new pass would have to get it right again |
| renumber the plan's chunks, and leave the rest alone | one line, but whatever looks chunks up by anything but a plan would see them all |
| **a record like any observation's, with `members`** | a stored list of its chunks |

A view has its own header and its own `accepted` tally, so schedules, ledgers, manifests and `verify`
were not changed. Its list is a bit for each chunk, 2.2 MB at 400 TB before compression, where indices
would be 72 MB in every gridder.

A chunk that is cut still counts as the **whole** chunk. The weight of a part cannot be known without
reading it, and a count that is compared only with itself proves nothing. Channels are sliced off, but
rows outside a time range only lose their weight: a footprint holds for the fold of all a chunk's rows,
and fewer rows might fold the other way, out of the box that memory was planned for.

400 TB of `karoo`, one run each on a busy machine, after 22 s of generating what a stored table holds:

| seconds | choosing | footprints | plan | peak |
|---|---|---|---|---|
| no selection | | 6.8 | 36.5 | 1.41 GB |
| 15,800 channels of 16,000, first try | 7.4 | 14.4 | 34.9 | 1.42 GB |
| the same, with one sort of each page instead of eight | 4.5 | 6.6 | 34.4 | 1.42 GB |
| a quarter of the channels | 5.3 | 6.3 | 11.0 | |
| half the dumps, which touch 50.1% of the chunks | 4.8 | 6.6 | 17.3 | |

Each sub-band sweeps the table for itself, so at that size N of them take about 11 N seconds more to
queue. One sweep for all would hold every sub-band's footprints at once; we did not build it.

## Sub-bands one after another

Keeping N images resident would read each chunk exactly once, and need N times the facet memory. The
largest image that fits a cluster could then have no sub-bands at all. One step for each needs none
more, and reads again the chunks that straddle a boundary. For 5.2e7 visibilities in 1,600 channels,
1,024 pixels, three cores, twice each:

| sub-bands | chunks read | seconds | of which the mean | MFS against the plain image |
|---|---|---|---|---|
| 1 | 1.00 | 2.9 | | |
| 4 | 1.43 | 7.6 | 0.6 | 6.6e-8 |
| 16 | 3.14 | 21.1, 21.6 | 1.9, 2.3 | 6.6e-8 |

So "each chunk about once" holds only while sub-bands are wider than chunks: for 16,000 channels in 63
bands, 16 sub-bands read at most 78/63 of the data. Each sub-band also pays for its own FFTs, which no
design avoids. We did not measure how the time divides between the two.

The MFS image is a step with no units, in which each facet averages the sub-bands' tiles. A second pass
over the data would double the reading, and under Briggs weights give another image than WSClean's.
Averaging in the client would leave the viewer and `--model RUN` without it. Each facet adds up the
manifests that it used, so the usual check shows that no sub-band was missed or used twice.

## What we guessed wrong about WSClean

The first comparison failed in four ways, with differences of up to 53%, while every image that was
held to our reference matched it.

- **Briggs, Stokes U.** WSClean weights every parameter by the first one's density. We had guessed
  that a cell empty of I gives U no weight. That is so under uniform weighting, but under Briggs the
  formula is simply applied, and gives it full weight. We follow both.
- **Natural, U and V**, 12%, and 6e-7 when each is imaged alone. Its natural weights pass through the
  same grid, so those samples are dropped. We do not follow that.
- **Sub-bands of two sets** whose channels interleave: its weights summed to 44,051, against 41,257 for
  its own image of the whole band. It counts a channel at each boundary twice. We do not follow that.
- It refuses a set of two windows without `-reorder`, which was our test's mistake.

## Fields

`invert` has no `--field`. Fields have their own phase centres, so an image is of one, and `ingest
--field` reads only that one's samples. Fields that share a centre can be combined like any observations.
