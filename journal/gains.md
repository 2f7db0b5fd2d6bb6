# Solving for gains where the data lie

A solver wants one interval's visibilities together, and our chunks are ordered by uvw. Sorting 400 TB
by time would cost more than a pass. All timings here are from a shared machine at a load of 15 to 40,
so they show proportions only. `python -m benchmarks.gains` repeats the runs and checks their answers.

## Sums, and a solver that takes them

For a scalar gain, sum W V conj(M) and sum W |M|^2 of each baseline lose nothing. A row of 229 channels
becomes one term of 32 bytes, so gridders send 0.14 bytes for each visibility of `standin`. We did not
merge a unit's terms: that would need a sort, and a bound for the plan is simpler without it.

codex-africanus's solver takes visibilities and solves only for phases, so it is our independent check
instead. The phases agree to 1e-6. StEFCal on the sums is two products of a matrix and a vector, and
BLAS does those on a packed triangle, so the sums are never unpacked. An interval of 2,000 antennas
took 20 iterations, 0.10 to 0.12 s and 18 MB of scratch.

We first meant to add sum W |V|^2, for a chi-squared. The scatter of the baselines about the fit gives
the noise without it, for a quarter less memory, and needs no trust in the scale of the weights. With
the true sky, errors over the stated noise have an rms of 1 to within 15%, which the tests demand.

Summing each row in double precision (4677427) was slower than we expected. Single precision for a row,
with double for the totals and for any block that overflows, changed no result that we can see: the
worst error of a noiseless gain was 1.2e-7 before and 1.3e-7 after.

| ns for each visibility, six timings | double | single |
|---|---|---|
| `standin` | 8.5 to 13.5 | 3.2 to 5.3 |
| `cored`, a weight for each sample | 11.0 to 13.7 | 5.2 to 6.7 |
| `karoo` with 4 channels | 35 to 40 | 23 to 27 |

## A pass of its own, or fused

`standin` with 8 dumps and 2,048 pixels, generated as it streams, on 4 cores; three seeds, at 86279c4:

| | seconds |
|---|---|
| invert | 12.4, 11.8, 11.4 |
| invert with gains | 13.3, 11.3, 12.0 |
| solve alone | 13.5, 13.1, 12.3 |
| residual with gains | 18.5, 18.5, 16.5 |
| residual and solve, fused | 20.2, 20.9, 18.6 |

Fused, the solve costs 2 s in place of 13, and the data are read once. But its residual is corrected by
the previous gains, so both kinds of step are kept.

## Memory at 2,000 antennas

`karoo` with all its antennas, 8 dumps, 4 channels and 4,096 pixels: 16 million rows, on 2 nodes of
2 cores, with gridders capped at 1,000 MiB and checkpoints under way. Peaks are in MiB, beside the plan's.

| | intervals, and their sums | gridder | facet worker |
|---|---|---|---|
| solve alone | 16, 0.77 GB | 584 of 845 | 1,020 of 1,591 |
| fused | 16 | 648 of 853 | 1,236 of 1,812 |
| solve alone | 32, 1.54 GB | 590 of 920 | 1,591 of 2,409 |
| fused | 32 | 613 of 896 | 1,810 of 2,611 |
| residual with gains, no solve | | 917 and 806 of 920 | 672 of 970, 683 of 1,008 |

The 917 is too close for comfort. A residual without gains reached 873, so most of it is not the
gains'. We suspect the samplings that a gridder reads ahead, which weigh most when rows are short.

**Thousands of intervals.** A gain for each of the 1,560 dumps of a 400 TB run is 75 GB of sums. With
4 channels and 8,192 pixels on 500 nodes, the planner gives that 64 facet workers of 3.8 GB (planned, not run). What
does not fit is refused, and the sentence gives the size of the sums. We built neither alternative:

- Several sweeps would read the data several times, when a day holds four passes.
- Spilling would turn each unit into scattered writes, because a unit meets most intervals, and would
  need a second way of counting exactly once.

## The flux scale

Amplitudes absorb whatever flux the model lacks, so they are normalised. Doing that in each interval
would be simplest, as a shard could do it alone. But it leaves that interval's true mean error in the data:

| antennas, with 10% errors in 16 dumps | rms flux error of an interval | dynamic range that this allows |
|---|---|---|
| 30 | 3.9% | 2,700 |
| 200 | 1.5% | 47,000 |

So there is one factor for the whole table. The coordinator adds up the shards' logarithms, and the
factor is applied as tiles are read.

## Weights after correcting

The inverse variance of a corrected sample is W |g_p g_q|^2. Using it would change the density and the
PSF with every table, which is two more passes for each cycle. Keeping W raises the noise of a natural
image by 4% at 10% errors in amplitude (computed from the simulated gains). We keep W, and flag an
antenna that is under a third of the median amplitude, where the price would be high.
