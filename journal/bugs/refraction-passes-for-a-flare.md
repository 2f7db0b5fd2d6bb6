# An ionosphere passed for a flare, and dimmed sources in silence

State: mostly fixed. Found by: a control in [a trial on flares in large data](unfound-flares-lose-flux.md), and an independent review.

**How it showed.** On 32 antennas, ten steady sources each wandered by 0.1 pixels, and by 0.6 in three of 24 dumps. The run restored a flare two pixels from a bright source, with 2% of its flux in the image.
Behind a screen of 25 or 40 degrees, peaks were 12 or 30% low, while the run reported the thermal noise and gave no warning.
`tests/support/screens.py` draws such skies, with Kolmogorov layers or plain shifts, either even in time or six times as strong in three dumps. Four of the first eight runs with such a spell reported a flare.

**Cause.** Errors of phase move light and make none, but three searches looked only at where it arrived.

| search | what it saw | it now asks |
|---|---|---|
| for faint flares | the place to which a source had moved. It passed over that only if the fall was the larger | that no fall of a quarter of the rise, and of 4 sigma, is left within three beams |
| for flares of directions | the source that was dimmed least, which outshone the others | that the source has risen by more than the others have fallen |
| for variable sources | a source that its own phases dimmed by changing amounts | that under half of its variance follows what those phases take |

**The loss of peaks.** Each solve already has what every antenna sees towards each direction, and a searching one has a sample for the next sources. Noise scatters those values alike in size and in phase, and an ionosphere only in phase.
`scattering.py` turns the difference into the share that a source loses, with no estimate of the noise, and no image. So a sky that is truly extended shows none. The run warns if the median source loses over 5%.

## Measured

Each row was run once. The threshold was lowered from 7% after 20 earlier seeds, of which one had a false flare on a direction. The true loss is the median of the sources beyond the eight brightest, and scatters by a few percent.

| skies, on 32 to 128 antennas | with a flare or a line | warned, of those that lost a tenth | warned, of the others | with a false variable |
|---|---|---|---|---|
| 25 degrees, seeds 1020 to 1039 | none of 20 | 13 of 15 | 4 of 5, which lost 1 to 8% | 10 |
| 10 degrees, seeds 1040 to 1047 | 1 of 8 | | none of 8 | none |
| 40 degrees, the same seeds | 1 of 8 | 3 of 5 | 2 of 3 | 6 |
| no screen, and 60% of the sources extended, seeds 1100 to 1119 | none of 20 | | none, and the largest figure was 0.1% | none |

At 40 degrees seed 1046 lost 35% in silence, because so large a loss scatters too widely to count as measured. After those runs a loss of 3 sigmas was made to count too, and that sky now reports 33%. Eight of the last row's faintest skies were run again, and did not change.
The other miss at 40 degrees was not run again.

## What failed

| tried | what happened |
|---|---|
| A flare must be 1.5 times the deepest fall anywhere, beside a factor on the model | If all the sources move, that factor hides their falls. And a bright source that fades then gave its neighbour a false flare |
| The fall must be two thirds of the rise, or 0.4 of it | The model has a wandering source smeared, so a shift of two beams left falls of only a third |
| Only the formula for Gaussian phases | It found 2 to 4% where three bad dumps had cost 8 to 12% |
| Only the formula for any phases | It needs a good signal on each antenna, and found 5 to 8% where a faint sky had lost 10% |
| The sample alone | On bright skies it found a tenth to three quarters of the loss, probably since the model takes up the artefacts |

## What is left

- **A spell of a few very bad dumps** shows as a fifth to a half of its cost. Both misses at 25 degrees are of that kind. Those runs gave up their gains, said that some outliers are sky, and warned of their noise.
- **A false flare** came in 3 of the 56 new runs behind an ionosphere. All three had a Kolmogorov layer that was six times as strong in three dumps, and two were on a direction. They were not traced.
- **False variables** are fewer among the faint sources: in one sky the new rule turned away 16 of 17 at first. But blends get through, and a direction's own light curve still takes some of the dimming. No warning calls them variable, and their own gains help the image, but they cost reads and are named `source-variable-N`.
- **No loss is measured** with fewer than three bright sources, or in large data whose sources are too faint to be directions. Only the directions serve with under 20 antennas, and nothing does with `--directions 0`.
- **The figure is for natural weights,** and for every antenna alike. With a dense core the wide beam loses less than it says.
- **The search for lines is unchanged.** None of these skies was given a line, but they have only eight channels.

**Tests.** `tests/science/test_screens.py`.
