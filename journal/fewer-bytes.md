# Fewer bytes between machines

**Problem.** On 24 machines with links of about 290 MB/s, thinned passes were bound by their bytes. Hosts sent 190 MB/s on under one core, and gridders were 14 to 34% busy.
In the true run's plan for 1,000 nodes, a thinned residual pulled 19.2 TB of the model and sent 6.4 TB of sums, all as doubles. A density sent many times its grid, in patches that were mostly empty.

## How many bits a contribution needs

A facet's window and the kernel's tapers are divided out at the end, which magnifies any rounding at the facet's corners. With few facets the tapers fall further across each, so it is far worse.
These are errors of an invert of a dense model on 512 pixels, with integers of one width and a scale for each row.

| tolerance | facets | doubles | 40 bits | 32 bits | 24 bits |
|---|---|---|---|---|---|
| exact | 64 | 7.8e-8 | 3.4e-7 | | |
| exact | 4 | 8.2e-8 | 3.9e-5 | | |
| 1e-5 | 64 | 1.6e-6 | 1.6e-6 | 2.0e-4 | |
| 2e-4 | 64 | 3.3e-5 | | 8.0e-5 | 2.1e-2 |
| 2e-4 | 4 | 3.3e-5 | | 3.4e-3 | 0.95 |

So no one format serves, and single precision serves nowhere. A source in the very corner flattered a predict a hundredfold, since its spectrum repeats every six bins and its roundings cancel. The tests use its neighbour.

## Options

| option | the true thinned residual's model and sums, TB | |
|---|---|---|
| doubles | 19.2, 6.4 | |
| 32 bits with a scale for each 32 bins | 9.9, 3.3, by arithmetic | Built first. It suited only the coarsest kernel on 36 facets or more |
| **one step for each contribution, and a width for each 16 bins** | **9.1, 1.4** | Chosen. It serves exact passes too |
| the same, with few bits in the bins that a facet's w term cannot reach | 7.6, 1.4 | Built in 804e5b6ee, and removed. It saved 13%, against 8.8 with the steps of the time |
| a node fetches the model once for all its gridders | about a quarter of the model, by an earlier estimate | Not built. It needs neighbouring units on one node at one time, and memory that no plan has |

The step is a share of the contribution's rms, so the error does not depend on how its power is spread. Each facet's share follows from the layout's own window and tapers, and so inner facets take fewer bits.
Rounding may add a fifth of a coarse pass's tolerance, or a tenth of an exact kernel's error along one axis, which is 3e-9. In 235 random geometries with one to three samples, images changed by at most 0.22 of that, and predictions by 0.55 or by their last digit.
A kernel for results that cancel sends doubles, and so does a model that would need over 49 bits. The rounding is the same whichever worker sends it, and whether it comes from an outbox or a log.

| share of the doubles, on 384 pixels and 64 facets | model | sums of noise |
|---|---|---|
| exact | 0.74 | 0.62 |
| 1e-5 | 0.62 | 0.50 |
| 2e-4 | 0.50 | 0.40 |
| 2e-3 | 0.45 | 0.35 |

Those are from before the steps were halved, which adds 0.02. **The true plan's sums shrank far more than we expected**, since over half of a subgrid's bins hold next to nothing.

**Leaving bins out was wrong.** We took that emptiness for the margin that a subgrid keeps for the w term of every facet, and sent only each facet's own box of the model. But a corner magnifies the window's sidelobes too, and lone samples erred by up to 4.7 times their tolerance.
Four bits for the other bins were worse than none, since the sidelobes of a source cancel and those of noise do not. With enough bits the error was in bounds, but little was saved. So most of the emptiness must lie inside the box, where a unit has no samples. A mask from the gridder might halve the model again.

Packing a bin takes 6 ns and unpacking it 3, in scalar code on a crowded Xeon. Between namespaces with TLS, each byte costs the two ends about 1 ns there and more on an EPYC, and 4 to 12 are saved. Within one machine it would lose, so only workers with a router pack.

**A density's patches** travel as a bit for each cell and the values that are not zero, if at least half are empty. That loses nothing. The bandpass's sums already travelled so, and one native loop now adds both, three times as fast when they are sparse.
We did not measure the density's gain by itself. Sums for gains were left alone: the usual schedule solves only on samples, where they are 0.13 TB beside about 6.6 MB for each unit.

## Exact sums

Exact passes on 64 facets need 51 bits below the rms, so at first they sent doubles. We had judged that by noise, which fills every bin. The true plan's units do not.
With the same step, six real units on each of two gridders of a thinned dirty image sent 18.9 MB each for 35.5. The gridder's CPU time rose from 0.36 s a unit to 0.41, and the host's from 0.06 to 0.08, in one pair of runs.
Eight such gridders would have sent 800 MB/s, which is more than a node's share of a rack's uplink. An exact model is dense in its bins, and still travels as doubles unless it is [listed](listed-components.md).

A block that needs over 56 bits now drops its own lowest. Before, one bright bin made the whole contribution's step coarser.

## What each change gains

These are single rehearsals of a thinned residual on 1,000 nodes of 16 cores, on a crowded machine, so allow 10%. The rehearsal's costs for a call and a byte were not changed.

| estimated seconds | the pass | its busiest host | the busiest uplink | the coordinator |
|---|---|---|---|---|
| 2838dfd47 | 96 | 83 | 43 | 66 |
| the coordinator walks no list of all units or workers in a tick, and ranks only runs that have a unit to give | 97 | 84 | 43 | 60 |
| packing | 86 | 71 | 19 | 55 |
| sub-bands share workers with terms, and main shards have their own where they can | 79 | 61 | 19 | 52 |

The roofline is the cores' 15 s. Once the bytes had gone, the busiest host was one that had a term and a main shard, which makes a call for each of 32,368 units. With every main shard alone it needed 47 s, but two terms then shared a worker, and the pass took as long.

A delta went from 444 s to 313 with all of these and with faster towers, which we did not rehearse apart. Its coordinator needs 265 s for 334, and its disks 239.

On the real machines, hosts sent 70 MB/s with packing. We have no pair of runs there that differ in nothing else.

## What is left

- **The coordinator's cost for each unit**, which is now about 1.5 ms. A quarter is the calls themselves, a tenth pickling, a tenth the cycle collector, and the rest is spread thinly. One call for all of a node's gridders would divide most of it.
- **A main shard's call for each unit**, which in a pass that does not solve brings only a tally. That could ride in the offer.
- **The seconds between steps.** A traced self-calibration of `demo` spent about 0.13 s on each of its 38 steps, on crowded cores: 40 ms each in confirming a folder, writing the manifest, and replaying the workflow to commit it. These are mostly waits for the disk in a necessary order, and we changed none.
