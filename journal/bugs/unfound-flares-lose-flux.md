# A flare that no search finds loses flux

State: partly fixed. Found by: `benchmarks.line_science`.

**How it shows.** After `--gains` and `--subtract`, such a flare lacks 13 to 26% of its flux with 32 antennas and 24 dumps. Nothing warns of it. That is in empty sky: on a steady source it lost up to 97%, and on an east-west array up to 89%.

**Cause.** The model has the flare's mean, and the plain gains of its dumps fit a part of it. We had blamed the directions, since gains take only 2 / N on average.
But the loss is no smaller without directions. The gains' share depends on where the flare lies beside the brightest source, and the worst sky was merely an unlucky place.

| loss with the search turned off, by seed | 1 | 2 |
|---|---|---|
| measured, with directions | 25.5% | 15.7% |
| measured, with none | 26.1% | 17.7% |
| computed: the flare's mean | 8.3% | 8.3% |
| computed: its projection on the gains of each dump | 16.4% | 4.3% |

On 60 skies that projection had a median of 3.9%, a ninth decile of 10% and a maximum of 17%. Gains that are free in each dump must take it, unless the flare is in their model. So the remedy is to find the flare.

**Fixed.** A run that knows of a line or a flare [now looks for more flares](../line-science.md#beside-a-known-flare) between its cycles. The solves find and measure [the flares of bright steady sources](../flaring-sources.md), at any size of data.

Every solve [measures a faint flare again](../flaring-sources.md#measuring-a-flare-in-every-solve), and the search sees one that the common gains have followed, or that many channels hide.

With few antennas or an east-west array, the survey [fits the flare with the sources and the gains](../flares-on-few-antennas.md), before any model can take it.

**Open.** That fit needs six antennas, and a sky of up to 32 compact sources that share their gains. Without it, five of six flares lost 81 to 95% with 8 antennas, and two of 24 lost 32 and 14% with 14. Beside sources whose own gains were wrong, two of 12 on the brightest source lost 10 and 12% with 32.
The sample has a fixed size, and so misses a faint flare if it has few of the rows, unless that is on a direction. With a sample of 2^8, four lost 14 to 21%. It takes none at the time of a known flare.
On an east-west array [most faint flares keep their flux](../flares-on-ridges.md) even without that fit. One that is not told from steady sky in time then loses nearly all of it, and one sky got a false second flare.
Directions still take any change that is not 8 times their own scatter, or that fills half a block of intervals. If two of a direction's sources flare, its sums give both flares to the first.
Beside a known line or flare, it misses one that shows only in the last cycle.

**Tried in vain.** Denying a direction any single large value unless its others have a spread changed neither loss by as much as 0.1%.
We also fitted each dump alone with its gains, the survey's points and one more source, as [the test of beats](../sky-among-outliers.md#beats) does, which needs no joint fit of the whole sky.
On eight antennas beside sources with errors of their own (seed 902451), that source left 0.82 of the misfit in the flare's dump, and 0.48 to 0.87 in the others. On seed 902453 it left 0.67, and 0.57 to 0.89.
A false source gains as much from those errors and the noise as the flare does, so one dump cannot show it.

For large data, we had each solve name the intervals whose residuals were clearly the loudest, and gave those half of the next sample.

| with a sample of 2^10 | even | favouring the loud times |
|---|---|---|
| error of the flare's flux, on seeds 1 to 4 | -24, -14, -10 and -21% | +2.0, -0.7, +3.5 and -21% |
| of five steady skies whose sources an ionosphere moved in three dumps | those two had no flare | two got a false one |

The loudest times of large data are more often such weather than a flare. So this would have brought [a fault of small data](refraction-passes-for-a-flare.md) to large ones, and it was not kept. It is worth trying again once that is mended.
With a sample of 2^8 it found none of the four flares, even when told their dumps.

**Test.** The expected failures are `test_a_flare_that_the_sample_all_but_misses_keeps_most_of_its_flux` in `tests/science/test_flaring_sources.py`, and `test_few_antennas_find_a_flare_beside_sources_with_errors_of_their_own` in `tests/science/test_sparse_flares.py`.

`test_a_flare_keeps_its_flux_beside_sources_with_errors_of_their_own` passes since [the directions' steps are limited](crowded-sky-diverges.md). No other such sky was run again.

**Cleaning that stopped at the noise cut the giving back short.** The last cycle had gone on only because cleaning followed the noise down. Once it did not, two flares lost 9.6 and 9.1%, for 1.4 and 5.9% before.
The cycle now goes on, even if cleaning has nothing to gain, until five solves have measured a flare and it grows by under 0.5% in one. With four solves the first still lost 4.5%, and the second needed the rule of growth.

**It can be far worse.** The figures above are for empty sky. In later trials a flare on a steady source lost up to 97% of its flux, and one on an east-west array lost 74 to 90%.
