# Sky among the outliers

**The problem.** A line or a flare is an outlier against any model image, so a self-calibration had to decide whether its outliers were sky. It imaged them all, and kept them all if that image had a peak.
[Interference passed that test](bugs/interference-passes-for-sky.md) in about 2 runs of 100 that had any. And beside a true line, the run kept all the interference too: seed 897074 had an error of 43 sigmas, and 2.5 without it.

## What was chosen

The pass `outliers` makes no image now. It draws a sample of the outliers, which is all of them in data of under 4 million visibilities, and one facet tests it (`sky_among_outliers.find_sky`).

1. The channels and dumps that have the most outliers are imaged one at a time, by phases alone, and a point is fitted to each sign's highest peak. The search ends after 16 of each that show nothing.
2. The evidence for that point is Chernoff's bound on the chance that random phases agree with it so well. A row counts once, since a burst may have one phase in all its channels.
3. It must pass the logarithm of the number of places and tries, plus 5. By that count, about 1 run in 100 with interference spares one bin wrongly.
4. Every other bin is then tested for the same fringe. Each that shows it is spared up to 1.5 times the size of its sky, which is where its evidence stops growing.

Later passes reject as before, but for the spared residuals. The survey's lines and flares are spared in any case, up to twice their flux. If the other outliers hardly raise the noise, nothing is rejected, and the run goes on as it did before.

## Options

- **Putting the source in the model,** and rejecting whatever stands out from that, was the first idea. It was not built. The model would be points, so it would erase a resolved line, or a channel with many sources, which the old rule kept. A limit on size needs only one of them to show a fringe.
  Its price is that interference about as loud as the source stays in that source's own bins.
- **Higher thresholds** on the one image would have dismissed two of the known seeds, and could not have helped 897074.
- **Sampling all the data,** as the survey does, leaves 64 samples to each of 8,192 channels, whatever the outliers are.

## What failed on the way

| what happened | cause | remedy |
|---|---|---|
| 897074 ended at 8.7 sigmas, with its limit at the size of the interference | a formula for the evidence was flat near perfect agreement, so random samples added to it | the exact bound, and the lowest limit that has nearly all the evidence |
| 897285 spared a channel of interference, with evidence of 15.7 | the threshold allowed for the pixels, but not for 32 bins and two signs | the tries are counted |
| A flare on five antennas in a line was erased (910090) | 16,384 pixels were counted, but a fan beam tells only tens of places apart | the places come from the bin's own baselines |
| Bursts of one size passed in a channel with faint sky (910037) | the smallest of them are those that oppose that sky, so sorting by size chose their phases | all the samples under the limit must bear it out |
| A resolved flare on six antennas was erased, as it was before (910010) | rows with one outlier of noise counted as much as the flare's | such a row counts for its share of the usual row |
| A run with a taper and no gains kept its interference, and had 38 sigmas for 7.7 (910292) | the noise of the other outliers was estimated as if a burst's 128 channels were independent | they are added up along each row first |

## The trial

The design was worked out on about 140 skies from seed 910000, with interference, a line or a flare, or both. It was then checked on seeds 910200 to 910319, with the code from before and after.
Each is `Case.random` without its own lines and flares, and most of the thinned ones have 16 channels. They were given interference of 10 to 300 sigmas, a line or a flare of 16 to 400 mJy, or both. A fifth of those sources are resolved, and three times as bright.

| 40 skies with | median error in sigmas, before | after | over 10% better | over 10% worse | reads, before | after |
|---|---|---|---|---|---|---|
| interference | 1.17 | 1.16 | 4 | 2 | 19.4 | 18.4 |
| a line or a flare | 2.49 | 2.49 | 0 | 1 | 17.9 | 18.7 |
| both | 13.8 | 3.1 | 22 | 3 | 20.8 | 22.5 |

Interference alone passed for sky in one run before, and in none after. The source's own pixel had under 80% of its flux in 21 of the 80 skies, both before and after. [Nearly all are flares, which any clean spreads](flux-of-lines-and-flares.md).

| worse | before | after | |
|---|---|---|---|
| 910292 | 7.7 | 38 | mended since, as the last row above says, and 7.7 again. The trial was not repeated |
| 910280 | 31.9 | 35.5 | a resolved flare with errors of 30 degrees. The judge gives up good gains, because the sources lose 13% and the residual just fails to halve |
| 910301 | 4.4 | 6.6 | a source among the outliers is now found and kept, and so are its artefacts |
| 910209, 910284, 910219 | 1.04, 1.28, 1.40 | 1.17, 1.45, 1.55 | not traced. All have errors of 15 degrees or more, and the dirty image that they begin from has changed |

## Transmitters

All of that was designed on interference with a random phase for each baseline. [A transmitter has one for each antenna](bugs/transmitter-passes-for-sky.md), and passed nearly always.
So the outliers that would be spared now meet a second test, in `transmitters.py`.

1. Free phases are fitted to the antennas of each dump and channel. The fringe's mean cosine, over theirs, is its **share**. A point or a Gaussian has about 1, since free phases do no better, and one of many sources has less. A transmitter's best peak has about 12 / N with N antennas.
2. The evidence is Chernoff's bound again, for the antennas' phases and the root of that share. Dumps and channels count as independent only as far as the baselines' phases change between them, at whichever lag tells most.
3. A share of over 0.9 always passes, since nothing in the data then tells the two apart. One of under 0.4 passes only if four dumps or more show it alike. An independent review found that without this, a channel of eight masers or a shell was erased.
4. A new source must also explain the equally loud outliers of the three bins on each side. A transmitter that lasts is so judged on several dumps, however few the antennas are.
5. A negative fringe needs a mean cosine of 0.7. A transmitter can leave its dumps without good gains, and the model's brightest source is then dimmed in their other channels. That had passed for absorption, with a mean cosine of 0.3, and left 2.2 times the noise where there is now 1.2.

| other ways | why not |
|---|---|
| going back to one image of all the outliers | it was fooled too, and keeps all the interference beside a true line |
| counting antennas in place of baselines, and nothing more | by our arithmetic, a resolved flare with a mean cosine of 0.3 would be erased even on 30 antennas |
| a limit on the share alone | one dump of 12 antennas reaches 0.6 by chance, and a channel with a dozen sources has less |

[The trial of changing skies](changing-skies.md) has the figures.

## Beats

That test [deleted true flares](bugs/flare-is-deleted-as-interference.md) on up to 14 antennas. No threshold could mend it, since a flare with wrong gains is exactly a transmitter if it is taken alone.
But it is not alone. A flare passes through the same gains as the steady sky, and a transmitter has its own. `beats.py` fits the loudest dump with the steady sky and a Gaussian, first with one set of gains and then with two.

| in the first survey, on 8 to 40 antennas | what the second set removes, over the steady sky's power |
|---|---|
| 66 flares, with errors of up to 35 degrees, and about half of them resolved | 0.000 to 0.039 |
| 24 transmitters with one phase for each antenna | 0.19 to 1.0 |

Over 0.2 of the fainter signal's power makes a transmitter. Under that it is sky, if the Gaussian also explains the dump. Either verdict must be beyond chance, by an F test on the rows.
If a flare fits and the steady sky is too faint to tell, the burst gets [its likelier cause](#the-likelier-cause), and the run says so. A burst that under half of the antennas hear is not judged, since it can be no flare of that kind.

| tried | what happened |
|---|---|
| judging by the second set alone | A transmitter with delays fits neither way, and gave as little as 0.05. So the Gaussian must explain the dump |
| calling it a transmitter whenever the gain is significant | Beside a steady sky of 0.01 Jy the second set fitted the noise, and a true flare was condemned |
| keeping any dump that is in doubt | One dump in 24 of a steady transmitter was, and sky 109 lost its gains. Only a burst of up to three dumps is judged |
| taking a resolved flare at its image's peak | On ten antennas that was a sidelobe, and the flare moved 47 pixels. The fit now gives the place, if that halves the misfit |
| dropping the older test where the beats say "transmitter" | Not done. An ionosphere can give a true flare gains of its own, and on many antennas its fringe still vouches for it |

## The likelier cause

At first every burst that the beats left open was kept. We then gave the search 200 flares and 200 transmitters of one dump, on 8 to 16 antennas, with errors of 15 to 35 degrees and mostly faint steady skies.
It kept 28 of the flares in doubt, and 65 of the transmitters. Those [ruined their runs](bugs/undecided-transmitter-costs-the-gains.md).

Their fringes differ, though not surely. A transmitter's best peak seldom has more evidence than the logarithm of the number of places, and a flare's mean cosine is that of the gains.
So an undecided burst is kept if it passes either of these tests, and the run warns in both cases.

| test | limit |
|---|---|
| its evidence against a transmitter | that logarithm. It needs 2.5 more if no flare fits its beats, or if they give it gains of its own |
| its mean cosine, unless it has gains of its own | 0.7, or what twice the variance of the solved phases would leave, if that is less. On under eight antennas any will do, since a transmitter reaches 0.7 there |

The survey uses the second test too, where it had a limit of 0.3.

| other ways | what happened |
|---|---|
| the first test alone | By the figures of that trial, it would drop 5 of the 28 flares |
| a mean cosine of 0.7, whatever the gains | Three more skies of 60 lost their transmitter. But with errors of 45 degrees it dropped three flares of 12 that had been kept, and the present rule drops one |
| judging the gains without the burst, and cleaning it in afterwards | Not built. The solves already leave it out. It would save the gains, but leave the image with every undecided transmitter, which gave up to 468 times the noise |
| leaving out every undecided burst | Not built. It would drop all 28 flares |

## What the data cannot decide

One dump of n baselines has n phases. A burst with random ones fits some place in the image about as well as a flare whose gains are wrong, if n is small.
With errors of 30 degrees on each antenna the mean cosine is 0.76, and each baseline gives evidence of 0.72. So 15 baselines give 11, and the best of a few thousand places reaches about 9 by chance.
`test_a_flare_on_few_baselines_is_in_doubt_without_good_gains` shows both sides. The survey's own rule, which asks one point to explain the loudness, may still find such a flare.

## The rules in detail

**Outliers are rejected only if they are not sky.** The step `outliers` samples them, and tests each channel and each dump for a fringe that its baselines share, as a line or a flare has and interference has not. The fringe must explain them about as well as a free phase on each antenna does, which is all that a transmitter has. One dump of few antennas has too few phases for that, so it is also kept if it [shares the steady sky's gains](sky-among-outliers.md#beats). If that does not decide it, it is kept if its fringe is better than chance gives a transmitter, or as good as the gains' errors would leave a flare's. Otherwise it is left out. The run says which, and cleaning alone follows the same verdict.
Where it finds one, images keep the residuals up to 1.5 times the size of that sky. Louder ones, and the outliers of all other channels and dumps, are still rejected, unless they are too few to raise the noise. Beside a line that the survey has found, every channel also keeps twice the line's mean over a sub-band, since the model spreads it that far. The step's manifest lists those limits, as `spared`.
