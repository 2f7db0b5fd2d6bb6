# A review of packing, lattices, one grid and the wider sample

An independent review tried to make the numerical changes since 2838dfd47 give a wrong answer. **It found none.**
The reference was ducc0 at 1e-10, and the error is that of the promise. Every input was new. No seed was run again to get a better result.

## Lattices and packing, in one process

We drew 802 geometries, of 32 to 322 pixels and 0.01 to 50 degrees, with w depths up to 25. Their rows lay in wedges, cores and tilted planes, and some left the grid.
Bands ascended or descended, weights were uneven, and values were scaled by 1e-25, 1 or 1e25. Lattices were forced, and 794 used them. About half ran with AVX2 and half with AVX-512.
In 151, the unit was cut into two or three batches, half of the time by w. In 273, the model's point lay at a facet's corner. Each was run with doubles, and 740 packed too.

| tolerance | cases | invert of a point | invert of noise | predict of a point | the same, packed | predict of a dense model |
|---|---|---|---|---|---|---|
| exact | 388 | 3.4e-7 | 4.0e-7 | 3.8e-7 | 3.8e-7 | 2.5e-7 |
| 1e-5 | 203 | 3.0e-6 | 4.3e-6 | 5.7e-6 | 6.5e-6 | 2.9e-6 |
| 2e-4 | 211 | 8.1e-5 | 7.2e-5 | 1.4e-4 | 1.4e-4 | 3.3e-5 |

These are the worst errors. Packing changed the other columns by under 4%. Another 98 draws gave no result: the planner refused 40 for their number of facets, and in 58 our script had planned for other chunks than it gridded, which was refused too.

**Sources outside the image** were tried on 123 fields of 300,000 samples, through lattices. The first image erred by at most 3.3e-8 of the source, as the release's did. After any repeat the worst error was 1.2e-7, and the release's 8.0e-8.

**The manual's ranges** were measured again by `benchmarks.accuracy`, with seed 9121. Five ends moved a little, and the table now covers both runs. The largest move was for noise, from 1.2e-7 to 1.5e-7. The worst error is still 3.7e-7.

## One grid

On 173 geometries, with all three instruction sets, the worst errors were 9.2e-8 for an invert of a point in a corner, 2.1e-7 for noise, 3.9e-7 for a predict of that point, and 1.9e-7 for a dense model.
They had up to 514 pixels, repeated and descending channels, and values and weights from 1e-25 to 1e25. With 184 sources outside the image, the error was at most 0.09 of the estimate that decides on a repeat.

## Through the service

Packing was forced on in a local cluster, except for the upgrade, and each pass recorded whether it packed.

| what was run | worst error |
|---|---|
| Inverts and PSFs of a cored array on 64 facets, packed and exact, with natural, uniform and Briggs weights. The data were noise of 1e-20 Jy, points 10,000 times the noise, and sources outside | 1.2e-7 |
| A residual of nothing but noise, against its model's dirty image | 7.4e-8 |
| Predicts of corner points, noise, a smooth source and a flat sky of 1e20 Jy | 2.6e-7 |
| Dirty and cleaned planes of 90 and 250 pixels, some with a tenth to two fifths of their samples off the grid | 1.3e-7 |
| Cleaned planes of 5 million samples on gridders of 680 MB, which by our arithmetic read them in several loads | 7.9e-8 |
| Self-calibration of 270 antennas: the default, a branch, `--max-reads 3.7`, and one from a model that ran out of iterations. Each final residual was held against the exported residual data, and all but the branch against the corrected data, the model and the shares | 8.9e-8 |
| `--continue` from that run, with its gains | 1.2e-7 |
| A self-calibration that the release had taken to 77%, and that began again after an upgrade | 1.2e-7 |
| `predict --gains` of a plain solve, on two windows, against the reference times the ratio of the data to the exported corrected data | 2.0e-7 |

A model of alternating pixels, which the baselines do not see, was predicted to 2e-5 to 5e-5, and the run warned of it. On the same input the release erred by 2.1e-5 where we did by 2.2e-5, and warned too.

**The schedule** was stepped through 93 sets of random findings. Every run ended on an exact residual of all the data, with its own model and gains, and within its limit on reads.

**Restoring** fits its ripples in a new way. On 150 scenes it differed from the release's by at most 7.5e-9 of a point's flux.

**Memory.** In two cleans with three terms, samples took the model's spare room, and in the larger none of 747 units took more than its plan gave. Gridders peaked at 335 MiB, under a cap of 648. So that cap was not tight.

## Recorded, and not changed

- **Exact passes of all but small data sent doubles.** With 450,000 samples or more, the kernel against aliases needed over 49 bits, even on 256 facets. Our only exact inverts that were packed had 9,000 samples. So the shares for an exact pass in [fewer bytes](fewer-bytes.md) may not hold for a large read or PSF. Deltas and thinned passes were packed.
- A cube counts fewer samples off the grid than a plain invert does, by 0.3% in one case. The release's cube gave the same count as ours in another.
- If a source file changes under a running cluster, a run that needs a finer kernel waits for its plan for ever. The planner's child computes other rules than the coordinator, which then ignores its answer. We did this by accident, and a restart ended it.

## Changed tests

- **The fault test of deltas is as strict.** It has the same seed, limits and reference, and the same three faults in a read, a delta and a delta's delta. Its final clean goes deeper, because a default run may now have only one delta. No fault falls in a pass over the wider sample.
- **The test of several batches is weaker for lattices, as their design requires.** One batch and several must agree to 2e-7 in the finished image, where their subgrids had to agree to 3e-8. The batches above were held against ducc0 instead.
- **`judge(refracted=True)` loosens no test**, since only its own test and two benchmarks use it. But it forgives each bright point a shift, so a figure that it has judged should say so.
- The test of a gridder's memory now bounds the samples and the model together, with the same total.
- The property test of deltas no longer asks whether a step that gives gains has expired. That is right: only a step's image expires.
- The other changes to numerical and workflow tests follow new interfaces or the new schedule, and loosen no limit.

## Not covered

We ran no real routers or second machine, and no faults. Nor did we try non-square images, polarisation, the coarsest kernel by itself, or images over 8,192 pixels.
`predict --gains` was not tried with directions, screens or an H5parm. Self-calibration had natural weights and one sky, and the PSF was checked only in two of its runs.
That results do not depend on the number of threads was checked only by reading part of the code.
