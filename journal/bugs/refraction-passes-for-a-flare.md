# An ionosphere passed for a flare, and dimmed sources in silence

State: fixed, but for false variables. Found by: a control in [a trial on flares in large data](unfound-flares-lose-flux.md), and an independent review.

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
`scattering.py` turns the difference into the share that a source loses, with no estimate of the noise, and no image. So a sky that is truly extended shows none. The run warns if the median source loses over 3%.

## The first trials

These had a threshold of 5%, and none of the rules for storms below. Each row was run once. The threshold was lowered from 7% after 20 earlier seeds, of which one had a false flare on a direction. The true loss is the median of the sources beyond the eight brightest, and scatters by a few percent.

| skies, on 32 to 128 antennas | with a flare or a line | warned, of those that lost a tenth | warned, of the others | with a false variable |
|---|---|---|---|---|
| 25 degrees, seeds 1020 to 1039 | none of 20 | 13 of 15 | 4 of 5, which lost 1 to 8% | 10 |
| 10 degrees, seeds 1040 to 1047 | 1 of 8 | | none of 8 | none |
| 40 degrees, the same seeds | 1 of 8 | 3 of 5 | 2 of 3 | 6 |
| no screen, and 60% of the sources extended, seeds 1100 to 1119 | none of 20 | | none, and the largest figure was 0.1% | none |

At 40 degrees seed 1046 lost 35% in silence, because so large a loss scatters too widely to count as measured. After those runs a loss of 3 sigmas was made to count too, and that sky now reports 33%. Eight of the last row's faintest skies were run again, and did not change.
The other miss at 40 degrees was not run again.

## Storms of three dumps

Those runs had three false flares, and two misses at 25 degrees. A second set, of seeds 2000 to 2019, was run after the first four mends below. It had one more false flare, and warned on only 8 of the 10 skies that lost a tenth, so the last two mends followed.

| sky | cause | mend |
|---|---|---|
| 1013 at 25 degrees, and 1045 at 10 | Light that the other sources had lost landed on a direction, which rose by 40% and 17%. That is 0.11 and 0.03 Jy, of about 0.3 and 0.17 Jy that were scattered | A direction's new flare must exceed the light that phases take from all the directions in that interval, beyond the usual |
| 1045 at 40 degrees | A source's light was thrown 14 pixels, too far for the rule of three beams. The rise was 0.15 Jy, beside falls of 0.16, 0.12 and 0.11 | A faint flare must not come with two falls of half its height and 6 sigma. One fall may be a source that has truly faded |
| 1045 at 40 degrees again, which showed a loss of 0.1% for 16% | The spell was taken for an error of measurement, so the sources that had lost most were not counted | The error comes from the median deviation. That sky now shows 19% for 14% |
| 1023 and 1031, which showed 2 to 3% for 11 to 14% | Their gains were given up, so the image also lacked the 7% that 15 degrees of common phase take | Without gains that loss counts too, if the ionosphere's own is over 2% |
| 2005 | All the sources fell but one, and the factor on the model turned that into a rise of 0.28 Jy | A faint flare must exceed the light that phases clearly take from the model in its bin |
| 2013 and 2017, which showed 4.1 and 3.4% for 11 and 10% | Their sources are too faint to be directions, and a sample shows only a part of a spell | The threshold is 3% |

The price is that a true flare is not reported if it is fainter than the light that a storm scatters at that very time. No trial measured that.

## Measured

These seeds were drawn once, after those mends.

| skies, on 32 to 128 antennas | with a flare or a line | warned, of those that lost a tenth | warned, of the others | with a false variable |
|---|---|---|---|---|
| 25 degrees, seeds 3000 to 3019 | none of 20 | 8 of 8 | 11 of 12, which lost 2 to 9% | 12 |
| no screen, and 60% of the sources extended, seeds 3100 to 3107 | none of 8 | | none, and the largest figure was 1.2% | none |

That 1.2% raised the least loss that counts without gains from 1% to 2% afterwards, which changes no warning in this table.
Only five of the 20 are Kolmogorov storms. About one such storm in four had a false flare before, so this does not show that none is left.

## What failed

| tried | what happened |
|---|---|
| A flare must be 1.5 times the deepest fall anywhere, beside a factor on the model | If all the sources move, that factor hides their falls. And a bright source that fades then gave its neighbour a false flare |
| The fall must be two thirds of the rise, or 0.4 of it | The model has a wandering source smeared, so a shift of two beams left falls of only a third |
| Only the formula for Gaussian phases | It found 2 to 4% where three bad dumps had cost 8 to 12% |
| Only the formula for any phases | It needs a good signal on each antenna, and found 5 to 8% where a faint sky had lost 10% |
| The sample alone | On bright skies it found a tenth to three quarters of the loss, probably since the model takes up the artefacts |

## What is left

- **A spell of a few very bad dumps** may still show as only a third of its cost, if the sources are faint or the phases exceed a radian.
- **A storm's outliers** can still bring the warning that the data cannot tell whether a short burst is sky, as on seed 2015.
- **False variables** are fewer among the faint sources: in one sky the new rule turned away 16 of 17 at first. But blends get through, and a direction's own light curve still takes some of the dimming. No warning calls them variable, and their own gains help the image, but they cost reads and are named `source-variable-N`.
- **No loss is measured** with fewer than three bright sources, or in large data whose sources are too faint to be directions. Only the directions serve with under 20 antennas, and nothing does with `--directions 0`.
- **The figure is for natural weights,** and for every antenna alike. With a dense core the wide beam loses less than it says.
- **The search for lines is unchanged.** None of these skies was given a line, but they have only eight channels.

**Tests.** `tests/science/test_screens.py`.

## A false warning on real data

An independent review found the warning on every variant of ALMA's HD 142527 that it tried, where it claimed losses of 11 to 21%. Those "sources" are peaks of one disk, in an image 20 arcseconds wide.
No atmosphere differs across that, so the loss is no longer reported for an image under an arcminute wide. The peaks of one extended source in a wider image were not tried on real data.
The warning had also said "or more", but on an array with a core it gave 32% for a true 9.5%.
