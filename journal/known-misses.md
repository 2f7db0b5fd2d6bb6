# The known misses of self-calibration

**The problem.** [The trial](no-harm-trial.md) had left four cases of harm and four of good gains given up. Each was traced with `python -m benchmarks.no_harm SEED SEED+1 --steps`.
The repairs were chosen with these seeds in view, so only [the new seeds](#new-seeds) test them.
Those with a line or a flare have [changed since](restored-transients.md).

| seed | error in sigmas: cleaning alone, before, after, true gains | state |
|---|---|---|
| 33033 | 82.5, 28.9, 28.6, 22.1 | its flare is mended, and [its shift](#seed-33033s-shift) was [later](steady-errors.md) |
| 60005 | 4.24, 4.49, 4.26, 4.02 | mended, also without a tenth of its rows |
| 810006 | 19.0, 19.0, 19.0, 19.0 | had already been mended |
| 800213 | 20.7, 22.0, 22.0, 21.1 | not mended: [the noise scatters the comparison](#seed-800213) |
| 700205 | 37.2, 37.2, 6.36, 3.00 | keeps its gains, but is not near the ideal |
| 810174 | 15.5, 15.5, 2.36, 1.48 | likewise |
| 700039 | 2.13, 2.13, 1.02, 0.95 | mended |
| 800184 | 1.46, 1.46, 0.95, 0.94 | mended |

## Causes and repairs

**A flare was put on a sidelobe (33033).** One dump of ten antennas with errors of 30 degrees showed 8.9 Jy at a sidelobe, and 8.0 at the flare, 85 pixels away. The gains then moved the flare there, and the whole dump became outliers.
Phases cannot change amplitudes, in which the flare beats with the steady sky: those misfit by 1.3 Jy at the true place and 3.1 at the false one.
The survey now chooses by a likelihood in which amplitudes have a variance of their own (`transients._misfit`). That took the fluxes from 29% to 25% off, and the position from 0.13 beams to 0.11.

**A faint flare was missed (60005).** Its dump was loud only once the brightest points had gone, so the survey had not fitted the others, and took the flare for one of them. It now searches again in that case.
The flare also had just 0.8 of the usual amplitude, which errors of phase can scatter. It now needs only 0.3, as in corrected data, if its beats show in the power (`_shows_in_power`). Neither change found it alone.
With `--missing 0.1 --draws 5`, the error was 0.96 to 1.01 of cleaning alone's.

**A taper left the gains ill determined (700205, 810174).** Solves had the image's whole taper, which ties each antenna only to its neighbours. Seed 700205's first solve found phases of 39 degrees even with no errors at all. With its errors of 15 degrees it found 41, and without the taper 15.6.
Solves of phases now have half of its width, and those of amplitudes 0.7.

| share of the taper, for phases and amplitudes | 700205 | 810174 | 800169 | 800053 | the test of resolved sources under a taper |
|---|---|---|---|---|---|
| 1 and 1, as before | 37.2 | 15.5 | 31.1 | 3.74 | passes |
| 0 and 0 | 7.54 | 3.00 | 25.2 | 2.33 | not run |
| 0.5 and 0.5 | 7.58 | 2.44 | 17.3 | 1.89 | fails, with fluxes 5.9% off |
| 0.5 and 1 | 6.65 | 15.5 | 30.2 | 3.74 | passes |
| 0.7 and 0.7 | 37.2 | 2.46 | 23.8 | 3.24 | passes |
| **0.5 and 0.7** | 6.36 | 2.36 | 24.2 | 3.24 | passes |

**The final clean stopped sooner than its rival (800184).** It had begun again, to differ from cleaning alone only by the gains. But only runs with gains skip a round at the noise, so it had three rounds against five, and a residual 7% higher.
It now skips none if cleaning alone came first. That cost this run 3 reads.

**Steady errors passed for slight ones (700039).** Their significance in each interval was 1.7, so the run kept the model of cleaning alone, with its ghosts, and found half of the phases. But a refinement has already shrunk whatever is not significant, over all the intervals, so its phases now count.
That gave the true gains, which the judge then refused: three ghosts of up to 18 mJy had gone, which were 8.9% of the brightness. Only a halved residual excused that, and cleaning alone was already at the noise.
Reaching the noise now excuses the power that the phases scatter, up to the 10% that amplitudes already had. This eases a rule, on the evidence of one seed, which lies near that limit.

**A branch lost its parent's survey.** One had been seen to end with 21 times its parent's residual, but its settings were not kept, so this cause is only a likely one. A branch that gave up its gains no longer subtracted the sources outside the image.
Beside one of 1 Jy, its error was 5.8 sigmas, and is now 1.2. Its gains were also judged against that worse image. It now copies the parent's table of those sources. It still does not inherit a line or a flare.

## Two that are not mended

Both were first put down to what the data cannot decide. [An independent review](replaced-tests.md#seeds-800213-and-33033) found that they could.

### Seed 800213

Its line is its brightest source, and fills one of four channels. With the line subtracted, the error is 1.32 sigmas with the gains and 1.38 without, so they do no harm.
The final image has the line back, and the clean fits its artefacts, which give an error of over 20. How it does so is a matter of chance:

    python -m benchmarks.no_harm 800213 800214 --draws 15 --jobs 4

| of 15 draws | mean error | above cleaning alone's: mean, scatter and range | over 5% above it |
|---|---|---|---|
| cleaning alone | 21.5 | | |
| self-calibration | 21.8 | 1.5%, 3.0%, and -4.2% to 6.7% | 2 |
| the true gains | 22.1 | 2.8%, 3.5%, and -3.7% to 9.3% | 4 |

So the true gains miss more often than the run does. The seed's own draw still counts as harm, by 6.0%. Its expected failure is replaced by a test of the steady sky, which chance does not rule.
Only leaving the line out of the residual would remove these artefacts, and that was [decided against](sky-survey.md#options).

### Seed 33033's shift

Its steady errors hold a shift of the sky, which in any one dump is exactly a set of phases. The run looks for it only in the delays, and the band is 1% wide. This prints the trial of the case with no steady errors, and then with no flare:

    python -c "
    from dataclasses import replace
    from tests.support.random_skies import Case
    c = Case.random(33033)
    for e in replace(c, steady=0), replace(c, sources=c.sources[:-2] + c.sources[-1:]):
        print(e.trial(e.service.selfcal(**e.request)))"

| case | position in beams: cleaning alone, self-calibration, true gains |
|---|---|
| as it is | 0.01, 0.11, 0.06 |
| errors as large, but none steady | 0.28, 0.06, 0.06 |
| no flare | 0.20, 0.10, 0.00 |

So the run matches the true gains if no shift is hidden, and the 0.01 of cleaning alone is luck. The seed now passes the trial's margin, but by under 0.01 beams, so its test checks the flare's place instead.

## What failed

| tried | result |
|---|---|
| Going on from the steady model in the final clean | 22.1 sigmas in 800213, and fluxes 35% off in 33033 |
| Fitting the flare's place by the same likelihood | the flare lay better, but 33033's position was 0.14 beams off, as the whole sky is shifted |
| A least flare of 0.3 with no test of its power | a false flare took seed 820007 from 1.01 to 1.52 sigmas. That seed is therefore no longer new |
| No skipped round in any clean that begins again | seed 33103 kept gains that raise its error from 2.22 to 2.45, by absorbing diffuse flux. So it is partly the skipped rounds that make it give them up |
| Excusing all the power that phases scatter, at the noise | it failed the test that 20% of the sources may never be lost |
| Models made afresh, more cycles, or no cap on the baselines' weights | seeds 700205 and, for the first two, 810174 still gave up their gains |

I first blamed seed 700205 on its diffuse emission, and 33033 on its source at the edge. Neither was the cause.

## New seeds

Seeds 820000 to 820165 were run before the repairs above, and after them, at `f879ecde`.

| | harm beyond the true gains' | given up | near the ideal | mean reads |
|---|---|---|---|---|
| before | 2 of 166 | 1 of 31 | 157 | 15.3 |
| after | the same 2 | the same 1 | 158 | 15.5 |

Five images became over 5% better, and two worse: seed 820112 from 1.50 to 1.67 sigmas, and 820139 from 1.78 to 2.35. The three misses were then traced, so these seeds do not test the repair that followed.

**A flare's delays moved the sky (820140).** Its flare lay a pixel out of place, which gave its dump false delays. With 3 Jy beside a sky of under 0.2, that dump ruled the fit of a shift, and the whole sky moved by 0.16 beams.
No interval now weighs more than three times the median one, and the position is 0.03 beams off.

**Ghosts are counted as lost sources (820145), which was [mended later](bugs/good-gains-thrown-away.md#ghosts-that-counted-as-lost-sources).** The gains lowered the residual 45 times, but took 21% from the false peaks of cleaning alone, where 19% is allowed. That is half of the amplitude that phases scatter, but the loss is a share of power.
Allowing half of the power, here 31%, took the error from 103 to 18.5 sigmas, where the true gains give 1.4. The tests of harm to random skies passed with it.
But it allows 21% at 30 degrees, where `test_no_residual_is_low_enough_to_excuse_moving_or_losing_sources` forbids 20%. It was not kept, since that test would have to be weakened, and a factor between the two would only fit this seed.

Seeds 820200 to 820259 were run once with all the repairs, and not with the earlier code. None came to harm beyond the true gains', and none of 18 gave up good gains. 53 of the 60 are near the ideal, or 88%, which misses the aim.

### Seed 820061

Six antennas see a flare of 164 Jy in one dump. Its error was 297 sigmas, where cleaning alone has 213 and the true gains 208, and it is now 200. There were two causes.

**The survey put the flare on a sidelobe.** On one point, any place is exactly a set of phases, and the uncorrected dump has 132 Jy at the true place and 150 to 161 at eight others. We first took that for something that the data cannot decide.
An independent review fitted the dump with free gains and the true steady sky: the chi squared was 116 at the true place, for 117 degrees of freedom, and 1.2 million at the false one. So the flare's beats with the steady sky do decide it.
Where a snapshot has a second peak of over 0.8 of its first, the survey now seeks the place that fits best with any gains (`closure.py`).
It was tried on 60 new skies of up to ten antennas with errors of 30 degrees, from seed 832000. Of the 48 flares that it judged, it moved 21. None then agreed less well with the true fringe, and the five worst of those went from between 0.32 and 0.77 to between 0.54 and 1.

**That dump then lost its gains.** With the flare in its place the error was still 305. A refinement caps each row's power, and weights a loud row by the inverse of its variance. The cap was a multiple of the weight that was left, so a flare's rows paid twice.
Their signal to noise fell from 200 to 0.1, and their gains were shrunk to the antennas' means. The cap now uses the weight from before. This change was not tried without the first.

| wrong guess | result |
|---|---|
| The final clean stops too soon, after 3 rounds where cleaning alone takes 10 | Going on while the noise fell by 3% gave 223, but broke seeds 9015 and 8187. How deeply a flare's artefacts are cleaned is a matter of chance |
| The first cycle should not have been doubted | 288 |
| Later surveys move the flare again | 304 with its place held |

## A trial after the native sweep

Seeds 840000 to 840299 were run once, on the code of `f386d3de`. Three came to a harm that the true gains do not do, two of 43 gave up good gains, and 286 were near the ideal.

| seed | error in sigmas: cleaning alone, self-calibration, true gains | state |
|---|---|---|
| 840084 | 41.9, 57.6, 41.9 | mended, and now 41.9. It came with [sparing the outliers that are sky](sky-among-outliers.md) |
| 840229 | 2.88, 3.68, 2.88 | [since mended](restored-transients.md). It has a line, and 37 Jy on the edge. It kept gains of 0.04 degrees and 0.3%, where at `7da4e3db` it kept none, and all three had 3.53 |
| 840098 | 24.4, 25.9, 25.6 | as at `7da4e3db`, and [since mended](flares-on-strips.md). It has a flare |
| 840263 | 10.5, 10.5, 1.13 | gave up good gains, and [now has 1.29](steady-errors.md) |
| 840215 | 2.27, 2.26, 1.37 | gave up good gains, and [now has 1.67](bugs/good-gains-thrown-away.md#a-rival-with-more-rounds) |

In seed 840084 only the line's own channel was spared, and the final clean rejected 14% of the data. A model with a spectrum spreads a line over its sub-band, so the channels beside it become outliers, and no later round could take that flux back.
Residuals up to twice the line's mean over a sub-band are now spared in every channel. In this seed nothing is then rejected, so its interference stays too. We first blamed the levels that the solves had measured, but ignoring them changed nothing.
The trial was not repeated after this repair.

## A point just beyond the last pixel

Seed 861029 has no errors, and 8 Jy a fifth of a pixel beyond the middle of the last row. It kept amplitudes of 0.4%, and its error was 1.66 sigmas against 1.23 for cleaning alone. Three other draws of its noise gave those gains up.
The amplitudes fell as the square of each antenna's v, to -1%. A model can only extrapolate to such a point, which is too bright on long baselines, and the gains made up for that. It left a hole of 33 mJy beside the source.

Points up to a quarter of a pixel out count as inside. Without that allowance, at f16d7531, the survey subtracted and restored this one, and the error was 1.03.
On 12 new skies from seed 882300, each given such a point, the mean error went from 2.78 to 1.97, and the reads from 20.0 to 16.8. Four became over 5% better, the best from 12.6 to 1.89. Three became worse, the worst from 3.35 to 4.98. Those have errors of 15 or 30 degrees, and over 23 sigmas with cleaning alone.

**That was undone, and [the uncertainty of the place](points-on-the-edge.md) now decides.** A source exactly on a corner pixel is often fitted a little beyond it, and was then taken out of the model. Eight tests on real nodes failed, and one thinned run took 14 reads where its limit is 6.7. With a tenth of a pixel, five still failed.

| also tried | result |
|---|---|
| Confirming the gains by a solve against the model of cleaning alone | that model has the same fault, and gave the same amplitudes |
| Fitting [points between pixels](between-pixels.md) up to the edge, with lopsided kernels | no change, since this PSF's sidelobes forbid that fit. Of 24 other skies two were better, but one plain clean went from 7.4 to 21 sigmas |
| The same, whatever the sidelobes | 1.14, but the false amplitudes were still there, and only happened to be given up. Another plain clean went from 18 to 75 |
| Restoring a source outside where its own gains put it, for the three that became worse | 4.62, 4.93 and 1.92, from 5.35, 4.98 and 1.97. So that explains only the first, and it was not kept |

## A sound antenna was flagged as weak

Seed 870022 was the one harm in seeds 870000 to 870299: 81.5 sigmas against 75.6, and alike in three draws. Its gains were all but 1, and the harm came from flagging one of six antennas.
The test for a weak antenna takes the noise from its power. But a solve counts its model's misfit as noise, and here that was most of it, so an antenna of little weight was left with less than no power. Over 107 intervals that was significant.
That test now takes only the noise that the antenna shows across the band, and the error is 75.5.

It stays far from the true gains' 13.9. Within its `--max-uv` it has so few baselines that a solve from the start flagged every gain, and a refinement finds its errors of 30 degrees insignificant. I first blamed the lack of that first solve.

## A trial after these repairs

Seeds 881000 to 881123 were run once, at `3606a201`, until the time for them ran out. None came to harm beyond the true gains', none gave up good gains, and 116 of the 124 are near the ideal.
The farthest is 881090, at 14.7 sigmas against the true gains' 1.61, and it was [mended later](steady-errors.md#when-phases-and-delays-disagree). Seed 881029 has a flare on an east-west array, and goes from 39.8 to 51.1, as it does with the true gains.
Another 36 from seed 884000, with slight errors and diffuse emission, a taper or a `--max-uv`, had no harm either. The comparison after as many rounds decided none of those, so only seed 840215 speaks for it.

Two whole trials were each run once.

| seeds | code | harm beyond the true gains' | good gains given up | near the ideal |
|---|---|---|---|---|
| 870000 to 870299 | de236640 | 870022, since mended | none of 54 | 283 |
| 871000 to 871299 | a308e155 | [871081 and 871089](bugs/east-west-arrays-come-to-harm.md) | none of 50 | 286 |

Those far from the ideal in the second end in 034, 038, 044, 045, 081, 116, 132, 168, 179, 203, 204, 245, 277 and 286.
