# How a streamed `karoo` is cut into chunks

This was replaced by [the order that a real ingest gives](time-order.md). Its claim that real ingest
sorts rows across dumps was true only of small arrays.

## The problem

The plan for 16 dumps cost three times what its samples need, and exchanged 1.7 TB. That is about
24 copies of the occupied grid. Spread over 64 facet workers in three minutes it is 150 MB/s each,
close to all that one Python process takes in through Ray.

A chunk was a bundle of like baselines over a run of dumps. With few dumps, a baseline moves too far
between them for a run to be longer than one. So a chunk had to be 1,500 cells wide to hold a few
hundred rows, and a unit that took in several dumps of one region did not fit in memory. Each dump
therefore covered the grid, and was exchanged, by itself.

Real ingest has no such fault: it sorts rows by where they lie, whatever their dump.

## Options

- **Sort all the rows**, as for `standin`. Not tried: every gridder would sort 3e7 to 1e8 rows.
- **Consecutive dumps** (`hours=0.04`). Not tried: it is an easier observation than the true one.
- **Squares of the uv plane, over all dumps (chosen).** A chunk's rows are found when it is wanted,
  by projecting its square back onto the ground for each dump and asking a k-d tree of baselines.

The planner's estimates, for 16 dumps and 640 gridders of 2.7 GiB:

| chunks | their number | core-seconds | exchange |
|---|---|---|---|
| bundles of baselines | 1,150,000 | 79,800 | 1,700 GB |
| squares of 700 cells | 248,000 | 64,400 | 682 GB |
| squares of 512 | 373,000 | 57,700 | 527 GB |
| squares of 384 | 583,000 | 53,700 | 424 GB |
| squares of 288 (chosen) | 1,010,000 | 50,400 | 355 GB |

Six evenly spaced units of a 24-dump plan were then gridded on a busy machine. They took 48 s where
the plan said 41, of which 6.7 s (15 ns a visibility) went on generating them.

The price is 4 s and about 200 MB in each gridder, to count the rows of every square in 24 dumps.
Both grow with the dumps, so beyond 100 of them the bundles are kept. By then runs of dumps form.

## What failed

The first footprints came from each chunk's real rows, and took 27 s for 32 dumps, all of it inside
the submit. They now come from the squares' corners: 7.5 to 11 s for 64 dumps.

Even so, planning outlasted the 10 s that the client gave a submit. It gave up, and started the
same calculation on another node. It now allows 60 µs more for each chunk.
