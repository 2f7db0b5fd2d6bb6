# A trial of self-calibration on random arrays and skies

**The problem.** Self-calibration had been tried on the product's simulator and on four real sets. An independent review found six ways in
which it harmed good data, on skies that neither had. [Each has its page](bugs/README.md).

**The trial.** `python -m benchmarks.no_harm FIRST STOP` makes one case for each seed (`tests/support/random_skies.py`): an east-west, Y-shaped or compact
array of 5 to 64 antennas, with errors of 0 to 30 degrees, thinned in a quarter of the cases. Each has up to two of these: a bright source on the edge or far outside,
a line, a flare, diffuse emission, interference, a uv limit or a taper. The service's own workflow and operations run in one process, in a few seconds a case.

A case has come to harm if, against the true sky, it is worse than cleaning alone by 5% in the rms error of the image, by 5% of the sources' summed peaks,
or by a tenth of a beam in position. Cleaning alone has the settings of the run's final clean.
The wing of a source beyond the edge is left out of the error, since a run may rightly subtract it. That was decided after the first four of the earlier trials.

Giving up every gain would never do harm. So each case is also cleaned without its errors, as the true gains would correct it, and there are three rates:

- **Harm beyond the true gains':** any harm, unless the true gains do it too and the run is within those margins of them.
  At first it was enough to be within the margins. An independent review saw that this gave them twice, and excused seeds 800213 and 33033.
- **Good gains given up:** no gains are kept, among the cases in which cleaning alone has over 1.5 times the true gains' error.
- **Near the ideal:** the error is within 1.5 times the true gains'.

## With the survey

[The survey](sky-survey.md) and [the repairs for good gains](bugs/good-gains-thrown-away.md) were developed on the first two rows. The last was run once, with the self-calibration of `661dfef7`, and nothing was tuned on it.

| seeds | code | harm | beyond the true gains' (aim: none) | given up (aim: under 2%) | near (aim: over 90%) |
|---|---|---|---|---|---|
| the 15 known misses, and 700000 to 700239 | before the survey | 14 of 255 | at least 12 | 2 of 45 | 236 |
| 730000 to 730159 | part of the changes | 0 of 160 | 0 | 2 of 29 | 146 |
| **800000 to 800299** | all of them | **1 of 300** | **1, which misses the aim** | **1 of 55, or 1.8%** | **282, or 94.0%** |

The true gains' clean keeps any interference, so the trial cannot see a run that wrongly keeps it too.
One case in 55 cannot show that the true rate is under 2%. The old code was not run on the last row's seeds, and the share that is near the ideal has hardly changed.
Most cases have small errors or none, so that cleaning alone is near too: of the 55 that needed gains, 37 are near.

**Every miss.** Seed 800213 came to harm: its error is 6% above cleaning alone's, and 4% above the true gains'. Seed 800184 gave up its gains, which had raised the residual by 7%.
It and the other 17 are not near the ideal. Each triple is of cleaning alone, self-calibration and the true gains.

| seed | antennas × dumps × channels | errors | weights and sky | error, in sigmas | fluxes | position, in beams |
|---|---|---|---|---|---|---|
| 800030 | compact, 12 × 41 × 16 | 30°, 10% | briggs, min-uv | 25.38, 4.35, 1.33 | 36.0%, 3.1%, 0.5% | 0.06, 0.06, 0.00 |
| 800040 | Y, 17 × 26 × 128 | 15°, 0% | natural, edge, diffuse, thinned | 5.07, 1.75, 1.00 | 14.5%, 2.0%, 1.6% | 0.02, 0.01, 0.00 |
| 800053 | east-west, 5 × 344 × 128 | 30°, 10% | natural, taper, thinned | 6.55, 3.74, 1.49 | 29.7%, 19.0%, 0.9% | 0.02, 0.02, 0.00 |
| 800055 | Y, 11 × 44 × 16 | 30°, 0% | briggs | 5.93, 4.01, 1.43 | 28.1%, 17.3%, 1.6% | 0.16, 0.22, 0.00 |
| 800059 | Y, 12 × 24 × 4 | 30°, 10% | briggs, edge | 34.81, 8.73, 1.43 | 22.9%, 6.2%, 1.3% | 0.08, 0.11, 0.00 |
| 800069 | Y, 16 × 31 × 8 | 15°, 0% | natural, line | 5.82, 1.78, 1.13 | 8.9%, 0.6%, 0.5% | 0.03, 0.03, 0.00 |
| 800123 | compact, 33 × 8 × 16 | 30°, 10% | briggs | 4.87, 2.38, 1.56 | 22.7%, 4.5%, 1.6% | 0.07, 0.09, 0.00 |
| 800169 | compact, 6 × 100 × 4 | 15°, 10% | briggs, taper | 105.66, 31.07, 1.65 | 9.8%, 5.6%, 0.4% | 0.13, 0.09, 0.00 |
| 800174 | Y, 13 × 15 × 8 | 15°, 10% | briggs | 6.59, 1.97, 1.27 | 7.6%, 2.9%, 1.0% | 0.10, 0.06, 0.00 |
| 800179 | Y, 13 × 51 × 32 | 30°, 10% | natural | 21.39, 4.28, 0.97 | 18.8%, 0.8%, 0.2% | 0.01, 0.04, 0.00 |
| 800184 | east-west, 7 × 164 × 128 | 15°, 0% | natural, thinned | 1.46, 1.46, 0.94 | 5.3%, 5.3%, 1.2% | 0.01, 0.01, 0.00 |
| 800189 | east-west, 7 × 39 × 8 | 30°, 0% | natural, min-uv | 7.95, 4.11, 1.03 | 29.7%, 7.6%, 0.3% | 0.10, 0.14, 0.00 |
| 800211 | Y, 55 × 8 × 8 | 15°, 10% | natural, max-uv | 9.59, 2.90, 1.10 | 5.5%, 0.3%, 0.1% | 0.01, 0.01, 0.00 |
| 800213 | east-west, 10 × 20 × 4 | 1°, 0% | natural, max-uv, line | 20.70, 21.95, 21.08 | 5.7%, 3.7%, 5.9% | 0.02, 0.02, 0.03 |
| 800219 | Y, 61 × 8 × 32 | 15°, 0% | natural | 8.37, 6.90, 1.03 | 5.1%, 2.3%, 0.2% | 0.01, 0.04, 0.00 |
| 800222 | Y, 16 × 20 × 16 | 30°, 0% | natural | 41.86, 2.44, 1.01 | 21.8%, 0.4%, 0.1% | 0.02, 0.01, 0.00 |
| 800228 | east-west, 15 × 11 × 16 | 4°, 0% | natural, max-uv | 3.74, 2.65, 1.20 | 0.3%, 0.2%, 0.1% | 0.00, 0.01, 0.00 |
| 800272 | Y, 29 × 9 × 128 | 30°, 10% | natural, taper, thinned | 8.07, 1.83, 1.08 | 21.1%, 1.6%, 0.7% | 0.03, 0.03, 0.00 |
| 800280 | compact, 21 × 19 × 4 | 30°, 10% | natural, max-uv, interference | 42.07, 5.95, 2.59 | 20.8%, 1.1%, 0.1% | 0.04, 0.03, 0.00 |

These were not looked into one by one. Among the earlier rows, most such cases had a sky that steady errors had moved by 0.02 to 0.07 beams, which the data cannot show.
That does not explain the fluxes of seeds 800053 and 800055.

**The known misses**, from [the table below](#earlier-trials).

| seeds | now |
|---|---|
| 200001, 41251, 3051, 41183, 310003, 310044, 310166, 310086, 302082, 302171, 60006 | no harm. The first three were expected failures in the tests, and pass |
| 310076 | within the margin, but only just: an error of 37.0, where cleaning alone has 35.7 |
| 301557 | an error of 14.1, where cleaning alone has 11.2 and the true gains 14.0. The errors had dimmed a flare's artefacts |
| 50251 | likewise, with 39.1, 32.1 and 39.0. It had been mended by giving up true gains, which it now keeps |
| 33033 | **still misses**: its position is 0.13 beams off, where cleaning alone has 0.01 and the true gains 0.06 |

**A near miss remains.** Thirty seeds that had once been mended were run with a tenth of their rows removed. Three came to harm, and one beyond the true gains:
seed 60005 had an error of 4.82, where cleaning alone had 4.31 and the true gains 3.96. The survey missed its faint flare.

## A second trial, after the review

Seeds 810000 to 810299 were run once at `ece38b63`, which has the review's first repairs. Nothing was tuned on them.
**One came to harm** that the true gains do not do, **1 of 45 gave up good gains**, which is 2.2%, and **285, or 95.0%, are near the ideal**. So the first two aims are missed.
Both trials together have 2 of 600, 2 of 100, and 567 of 600.

In seed 810006 the survey found the flare, but the image of the outliers did not show it. So the final clean went on rejecting them, although its warning says that the image has the flare's mean.
A run whose survey finds a line or a flare now rejects nothing from its image, which mends that seed. It therefore keeps any interference too, and says so.

| seed | antennas × dumps × channels | errors | weights and sky | error, in sigmas | fluxes | position, in beams |
|---|---|---|---|---|---|---|
| 810006 | compact, 7 × 153 × 8 | 0°, 0% | briggs, max-uv, flare | 18.99, 2.92, 18.99 | 4.7%, 10.7%, 4.7% | 0.03, 0.00, 0.03 |
| 810017 | Y, 12 × 29 × 4 | 4°, 0% | briggs, max-uv | 4.81, 2.43, 1.40 | 0.8%, 0.3%, 0.2% | 0.02, 0.02, 0.00 |
| 810062 | east-west, 14 × 38 × 128 | 30°, 10% | natural, thinned | 49.00, 5.09, 0.98 | 23.8%, 0.9%, 0.1% | 0.01, 0.01, 0.00 |
| 810079 | east-west, 12 × 38 × 16 | 15°, 10% | natural | 4.10, 3.12, 0.98 | 3.2%, 1.4%, 0.2% | 0.03, 0.03, 0.00 |
| 810113 | compact, 11 × 29 × 8 | 4°, 0% | natural, max-uv | 8.78, 3.17, 1.29 | 1.2%, 0.2%, 0.5% | 0.03, 0.02, 0.00 |
| 810127 | Y, 5 × 344 × 128 | 30°, 0% | natural, thinned | 3.72, 1.85, 0.96 | 14.5%, 2.6%, 0.5% | 0.05, 0.06, 0.00 |
| 810145 | compact, 6 × 252 × 8 | 30°, 10% | natural, min-uv, max-uv | 16.28, 8.91, 2.10 | 19.2%, 16.1%, 2.4% | 0.03, 0.03, 0.00 |
| 810163 | Y, 25 × 8 × 4 | 30°, 0% | briggs, min-uv | 38.67, 6.15, 1.63 | 22.6%, 2.4%, 1.4% | 0.02, 0.06, 0.00 |
| 810174 | compact, 7 × 174 × 8 | 30°, 10% | natural, taper | 15.47, 15.47, 1.48 | 25.0%, 25.0%, 1.2% | 0.03, 0.03, 0.00 |
| 810179 | east-west, 49 × 8 × 4 | 30°, 0% | natural | 34.89, 5.91, 0.99 | 26.7%, 0.5%, 0.2% | 0.02, 0.03, 0.00 |
| 810200 | Y, 6 × 121 × 4 | 15°, 10% | natural | 11.43, 3.17, 0.99 | 6.9%, 3.9%, 0.9% | 0.07, 0.07, 0.00 |
| 810204 | compact, 31 × 8 × 16 | 30°, 10% | natural | 18.09, 3.24, 0.99 | 23.2%, 1.2%, 0.1% | 0.03, 0.03, 0.00 |
| 810244 | Y, 46 × 8 × 16 | 30°, 0% | natural, min-uv | 11.88, 2.78, 1.13 | 24.8%, 1.7%, 0.2% | 0.02, 0.04, 0.00 |
| 810256 | Y, 12 × 53 × 128 | 30°, 10% | natural, thinned | 29.81, 2.08, 0.99 | 23.8%, 0.2%, 0.1% | 0.01, 0.01, 0.00 |
| 810266 | compact, 18 × 19 × 8 | 30°, 0% | natural | 15.35, 1.95, 0.94 | 21.1%, 1.0%, 0.3% | 0.04, 0.02, 0.00 |
| 810280 | compact, 5 × 344 × 128 | 4°, 0% | natural, edge, thinned | 31.49, 16.20, 6.65 | 2.7%, 1.4%, 0.3% | 0.02, 0.02, 0.00 |

The misses of both trials [have since been traced](known-misses.md).

## Earlier trials

These counted only harm. An option `--plain`, which is gone, gave cleaning alone the settings of `invert --niter`.

**Every figure below, but for those of seeds from 33000, is from runs that lacked one of a cluster's statistics.** They [never made the PSF again](bugs/far-source-still-draws-the-gains.md) after gains had flagged samples.
Such a case could end otherwise on a cluster, and seed 12089 was ruined there while it passed here. The earlier rows were not run again.

| seeds | code | harmed | what it led to |
|---|---|---|---|
| 0 to 119 | before any fix | 26 | the worst had fluxes 630% off, and another a sky moved by 6.75 beams |
| 0 to 119 | the first fixes | 7 | all were flares. A halved residual no longer excuses any loss of flux |
| 200 to 319 | | 3 | all had a source on the edge. Random phases and large shifts are refused |
| 400 to 519 | | 1 | nothing |
| 1000 to 1119 | | 2 | nothing |
| 2000 to 2099, `--plain` | | 6 | nothing |
| 3000 to 3119 | | 1 | five antennas doubled the error. Sources may not double unless the residual halves |
| 4000 to 4119 | `079fca2` | 2 | |
| 6000 to 6199 | `079fca2` | 6 | with the misses before, [the fixes for flares](bugs/outliers-erase-sources.md) and [for the edge](bugs/edge-source-moves-the-sky.md). Two of these 200 were then missed |
| 9000 to 9199 | | 5 | two were mended: gains that have followed a source outside are not kept, and slight amplitudes excuse no loss |
| 10000 to 10119 | | 5 | one was mended: data with much interference keep their model |
| 11000 to 11099 | `1b89120` | 2 | an independent review compared the residuals [at the same depth](bugs/more-rounds-pass-for-gains.md) |
| 12000 to 12099 | `1b89120`, and with most of that review's repairs | 2, and 1 | |
| 20000 to 20239 | `1ba19d1` | 5 | with 170 more that have a far source or a flare, [three more rules](bugs/lower-residual-worse-image.md) |
| 22000 to 22299 | with those rules | 2 | nothing. Both were among the 135 cases with no errors, and `1ba19d1` harmed them alike. It also harmed 22041, which is mended |
| 33000 to 33199 | `e924f3d`, which takes a cluster's steps, and [a rule for far sources](bugs/far-source-still-draws-the-gains.md) | 5 | seed 33057 was mended |
| 272 from 40000, and 226 from 41000 | `a2482a5` | 5, and 6 | [the final clean begins again, and is compared, more often](bugs/lower-residual-worse-image.md#a-fair-comparison) |
| 50000 to 50299 | `b46a35e`, and with that change | 5, and 3 | nothing. No rule was chosen from these |
| 60000 to 60159 | `e2d7d7e`, and with [two more repairs](bugs/lower-residual-worse-image.md#the-two-worst-misses) | 2, and 2 | nothing |
| the first 100 from 61000 that have a line or a flare and are not thinned | the same | 4, and 3 | nothing |
| 310000 to 310299 | `195586e`, and with [gains that follow no line or flare](bugs/lower-residual-worse-image.md#gains-that-followed-a-line-or-a-flare) and directions that no facets change | 6, and 5 | nothing |

**The misses that remained.** Cleaning alone has the first figure of each pair. The worst error is that of seed 310003, which is 1.24 times cleaning alone's. The fluxes and the position are worst in seed 200001.
Seeds 301557, 302082 and 302171 are from 337 cases with a line, a flare or a source outside, on which those rules were developed.

| seed | array and sky | error, in sigmas | fluxes | position, in beams |
|---|---|---|---|---|
| 310166 | 7 compact, no errors, a source on the edge, thinned, no gains kept | 43.5, **48.8** | 8%, 9% | 0.01, 0.01 |
| 310086 | 12 compact, 30 degrees, a source on the edge | 73.5, 15.9 | 71%, 30% | 0.13, **0.26** |
| 310076 | 55 east-west, 4 dumps, 15 degrees, diffuse emission, thinned | 35.7, **38.0** | 9%, 7% | 0.01, 0.03 |
| 310044 | 10 east-west, no errors, a source on the edge, thinned, no gains kept | 59.6, **66.2** | 4%, 6% | 0.03, 0.05 |
| 310003 | 37 east-west, 6 dumps, 30 degrees, a line and a source far outside, thinned | 80.9, **100** | 30%, 16% | 0.05, 0.05 |
| 302171 | 9 east-west, no errors, a source on the edge | 1.61, **1.78** | 0%, 0% | 0.00, 0.00 |
| 302082 | 45 compact, 8 dumps, 4 degrees, a source on the edge | 2.07, **2.45** | 1%, 2% | 0.00, 0.02 |
| 301557 | 19 east-west, 8 dumps, 30 degrees, a flare | 11.2, **13.1** | 58%, 61% | 0.07, 0.06 |
| 200001 | 12 compact, 15 degrees, a source on the edge, thinned | 32.8, **35.5** | 19%, **43%** | 0.01, **0.33** |
| 60006 | 15 compact, 4 degrees, diffuse emission, thinned | 1.64, **1.81** | 2%, 2% | 0.01, 0.01 |
| 41251 | 48 in a Y, 8 dumps, no errors, interference and a source far outside | 7.07, 3.93 | 9%, **27%** | 0.05, 0.12 |
| 41183 | 23 in a Y, 8 dumps, 15 degrees, diffuse emission and a source far outside | 62.3, **65.4** | 13%, 10% | 0.05, 0.07 |
| 33033 | 10 in a Y, 30 degrees, a flare and a source on the edge | 82.5, 30.9 | 51%, 27% | 0.01, **0.16** |

Seed 3051 came to harm [only with `--plain`](bugs/lower-residual-worse-image.md).
Those rules mended 20066, 21143, 21457, 22101, 40083, 40100, 41299, 50127, 50250, 60005, 61144, 61476, 61495, 210489, 211704 and 310045.
The earlier misses 404, 1006, 1052, 4031, 4036, 6163, 9114, 9131, 9161, 10021, 10062, 10076, 11052, 11090, 12004, 12089, 20175, 21256 and 33057 were mended, 12089 only at the second attempt. The six with `--plain` were not run again.
The two repairs mended 40069, 50295 and 61038. The change before them mended 10102, 20062, 20180, 20233, 21140, 22038, 33041, 33069, 33103, 40065, 40131, 41107, 41153, 41164, 50141 and 50251, and with `--plain` 10037.
All of those but 21140 and 10037 now give the image of cleaning alone. Seeds 6179 and 21223 had passed before it, and still do. Of the other seeds before 50000, only those in the tests were run again.

The first 40 seeds from 23000 that have a source on the edge or far outside were also run with errors of 55 degrees. The new rules took no gains that `1ba19d1` kept. Three came to harm, as they do with `1ba19d1`.
Two had better images that lay 0.4 beams off. Seed 23070, with five antennas, had an error of 65 sigmas where cleaning alone had 37.

With these fixes the five skies of the guide that have no star kept their errors, fluxes and reads. Cases like 406, 407 and 409 kept their errors, within one read.

**The skies of the guide**, in one process, before the fixes and after. `stations`, `galaxy`, `faint`, and cases like the rows of seeds 406 and 407 had the same
error to 0.01, and took one more read, or 0.06 more if thinned. Seed 404 went from 14 reads and an error of 1.62 to 12 and 1.01, by way of
[a bug that the image of the outliers showed](bugs/wild-gains-of-a-faint-direction.md).

**An independent review** held the fixes against `30df955`. It found [two](bugs/large-phase-errors-left-uncorrected.md) [regressions](bugs/slight-errors-stay-in-the-model.md), and these figures are from after their repair.

- Of 60 new cases with errors of 30 to 90 degrees, 57 had the same error as before, within 10%. One that had been ruined now keeps no gains. Two were worse:
  32 antennas with 75 degrees and a band of 1% went from 1.9 to 3.6 sigmas, and a faint sky with 90 degrees gave up gains that had left its fluxes 24% off.
- None of seeds 5000 to 5079 came to harm. That was before thinned runs with large but doubtful phases went back to cleaning alone first.
  Of 5100 to 5139, run after it, one did, as it had before the review: five antennas with a source on the edge moved 0.31 beams, and cleaning alone 0.20.
- The settings of the guide's rows 405 and 409 were not recorded in full, so cases like them were run. That like 409 had an error of 1.00 before and after, in 9.4 reads where it took 4.2.
  That like 405 had 0.99 before and after, but its diffuse flux went from 9.5% too low to 13.4%, which misses the aim. It has [a page of its own](bugs/thinned-run-loses-diffuse-flux.md).

**Tried and dropped.** Making the model afresh after slight errors were found doubled its flux on seven and nine antennas. Raising `_MIN_RESPONSE` to 0.5 removed the
halo that slow errors leave on such arrays in one case of eight. That halo held up to 42% of the true flux, until [the final clean began again](bugs/invented-diffuse-source.md).

## An independent trial

An independent tester ran 60 new seeds from 200000 at `1e9caf1`, and one came to harm. Seed 200001 has 12 compact antennas and a source on the edge, and is thinned. Its error went from 32.8 to 35.5 sigmas, its fluxes from 19% to 43% off, and its position from 0.01 to 0.33 beams.
Of 81 more seeds with a far source and 30 to 40 degrees of error, two came to harm at 30 degrees: 211704, whose fluxes are 49% off instead of 32%, and 210489, in position only. All three did the same at `107ac8a`. The last two have since been mended.

## After the fixes for flares, edges and short baselines

| seeds | commit | harm | beyond the true gains' | good gains given up | within 1.5 times the true gains' error |
|---|---|---|---|---|---|
| 907000 to 907299 | ebe9e3f0 | 2 | 1 | 1 of 53 | 285 |
| 909000 to 909299 | 6a551bbd | 0 | 0 | 0 of 45 | 284 |

In the first, 907026 went from 3.4 to 60 sigmas because [cleaning diverged](cut-psf-and-edges.md), and 907248 gave up its gains. Both led to fixes, so only the second trial is untuned.
Seed 907108 came to less harm than its true gains do. Each earlier trial of this size found a few harms, so none in 300 does not show that none is left.

These are the second trial's misses of the third aim, in sigmas.

| seed | cleaning alone | self-calibration | the true gains |
|---|---|---|---|
| 909014 | 6.48 | 1.58 | 0.97 |
| 909024 | 10.96 | 2.88 | 1.50 |
| 909026 | 4.45 | 2.17 | 1.00 |
| 909048 | 6.81 | 1.79 | 1.05 |
| 909103 | 16.81 | 2.52 | 1.59 |
| 909144 | 17.16 | 2.31 | 1.51 |
| 909190 | 47.88 | 1.73 | 0.95 |
| 909194 | 12.72 | 2.75 | 1.04 |
| 909196 | 4.34 | 3.40 | 1.14 |
| 909226 | 68.39 | 3.66 | 1.47 |
| 909241 | 11.16 | 4.52 | 1.01 |
| 909244 | 5.30 | 2.43 | 0.99 |
| 909263 | 3.54 | 1.59 | 0.99 |
| 909264 | 21.17 | 2.89 | 1.14 |
| 909281 | 19.37 | 2.16 | 1.27 |
| 909293 | 31.23 | 6.76 | 3.77 |

**The cost.** Seeds 909300 to 909315 took 194 s of CPU time at 8e7e7c1b, and 274 s at 6a551bbd, with their plain cleans. That is one run of each, side by side on a busy machine.
[The joint fit of flares](flares-on-few-antennas.md) is the likely cause, but the changes were not timed apart.

## Crowded skies

The trial stopped at 64 antennas and a dozen sources, and so missed that [a crowded sky diverged](bugs/crowded-sky-diverges.md). `--crowded` draws 20 to 80 steady points on 128 to 520 antennas, with a dominant source in a third of them and a halo in a quarter.
Each has four channels, and two to six dumps that make about 50,000 rows or more. With its two cleans it takes 10 to 36 s of one core, and 20 s on average. So few dumps make these skies harder than real ones, since the model can take more of the gains' errors.

Every case now also gives the noise of its empty sky, over that of a dirty image of the noise alone. It has diverged if it says so, or if its last cycle ends at 1.3 times both its lowest rms and the thermal noise. Cleaning's own swings can reach that too.
`--save` and `--compare` hold two checkouts against each other, case by case, with the allowances for harm.

## After the fixes for crowded skies

The trial was run once, at 298f8819 and at 513317c5, on seeds that were drawn once: 300 of the older kind and 40 crowded ones, each from 34086000.

| | older kind: 513317c5 | now | crowded: 513317c5 | now |
|---|---|---|---|---|
| worse than cleaning alone | 0 | 0 | 0 | **1** |
| good gains given up | 0 of 74 | 1 of 74 | 2 of 34 | 0 of 34 |
| within 1.5 times the true gains' error | 275 | 276 | 15 | 19 |
| diverged | 4 | 1 | 9 | **2** |
| within 1.3 times the thermal noise | 269 | 269 | 24 | 33 |
| worse, and better, than 513317c5 | | 25, 10 | | 2, 17 |

The aim was that no crowded sky diverges. 34086012 did, and ended at 1.51 times the noise. 34086031 counts as diverged too, though it ended at 0.98 with a lower error than 513317c5's.
34086022 kept gains that raised its error from 2.36 to 2.83, where 513317c5 gave them up. All three [were traced later](bugs/crowded-sky-diverges.md#the-three-misses-of-the-last-trial), and the last was a defect.

Over the 300, the median ratio of the errors is 1.001, and its geometric mean 1.013. Runs made 14.7 reads for 15.4. Of the 25 that are worse, 22 made fewer reads.
We suspected [the floor on cleaning](bugs/small-image-is-cleaned-below-its-noise.md). [Tracing them](bugs/small-arrays-take-short-steps.md) showed that most had another cause, which has since been mended.

| seed | sky | error at 513317c5 | now |
|---|---|---|---|
| 34086002 | east-west 41x5x128 4 deg 4% briggs thinned | 1.13 | 1.19 |
| 34086003 | east-west 43x4x128 15 deg 10% briggs thinned | 4.79 | 6.85, and gives up its gains |
| 34086013 | compact 10x75x8 4 deg 4% briggs min-uv | 1.46 | 1.59 |
| 34086020 | Y 39x5x128 15 deg 0% briggs thinned | 2.74 | 3.04 |
| 34086035 | east-west 7x161x16 30 deg 10% natural min-uv | 1.48 | 1.57 |
| 34086036 | compact 25x8x4 0 deg 0% natural far | 0.95 | 1.01, and gives up its gains |
| 34086039 | compact 13x50x16 4 deg 0% briggs | 1.27 | 1.39 |
| 34086045 | compact 13x51x4 30 deg 10% natural taper | 1.51 | 1.65 |
| 34086067 | compact 6x86x16 0 deg 0% natural interference flare | 0.77 | 0.82 |
| 34086086 | east-west 37x6x128 1 deg 0% briggs min-uv thinned | 1.13 | 1.36 |
| 34086123 | east-west 28x8x16 0 deg 0% briggs far | 0.79 | 1.17, and gives up its gains |
| 34086133 | Y 6x208x16 1 deg 0% natural flare | 0.86 | 0.90 |
| 34086147 | compact 5x130x4 4 deg 0% natural max-uv diffuse | 6.39 | 9.55, and gives up its gains |
| 34086156 | east-west 7x116x16 30 deg 10% natural | 0.95 | 1.08 |
| 34086166 | east-west 25x12x128 15 deg 10% briggs max-uv thinned | 1.45 | 1.64, and gives up its gains |
| 34086178 | east-west 25x8x16 0 deg 0% briggs line | 1.60 | 1.80 |
| 34086197 | east-west 11x30x8 30 deg 0% natural interference | 6.03 | 6.93 |
| 34086207 | compact 13x45x128 30 deg 10% natural edge thinned | 1.16 | 1.33 |
| 34086209 | compact 11x29x16 15 deg 0% briggs | 1.54 | 1.94 |
| 34086216 | east-west 57x8x8 1 deg 1% briggs | 0.72 | 1.08 |
| 34086221 | east-west 9x96x128 1 deg 0% natural taper thinned | 0.96 | 1.02 |
| 34086250 | compact 8x56x32 1 deg 0% natural line diffuse | 1.12 | 1.19 |
| 34086278 | compact 8x74x32 4 deg 4% natural | 0.93 | 1.11 |
| 34086279 | Y 8x115x16 30 deg 0% natural taper diffuse | 2.58 | 2.90 |
| 34086284 | compact 6x230x128 30 deg 10% natural max-uv thinned | 30.71 | 33.70 |

Default self-calibration of the four real sets, at 9fb9d495, gave the residuals and fluxes of 513317c5. Three were the same to every digit, and UV Ceti's within 0.03%.

## After the schedule of one read

Seeds from 61842000 were drawn once, and nothing was tuned on them. All 340 skies were run at 31a3362e3 and again at 5b2dad866, and none differs between the two by more than the allowances for harm. That takes about 70 minutes of one core.
513317c5 ran the 40 crowded ones, but of the older kind only the first 19 and the misses below.

| | 300 of the older kind | 40 crowded: 513317c5 | now |
|---|---|---|---|
| worse than cleaning alone | **1** | 0 | 0 |
| good gains given up | 1 of 64 | 7 of 37 | 0 of 37 |
| within 1.5 times the true gains' error | 280 | 14 | **17** |
| diverged | **3** | 7 | 0 |
| within 1.3 times the thermal noise | 282 | 27 | 36 |

**The misses of the older kind.** Each triple is the error of cleaning alone, of self-calibration and of the true gains. Seeds lack their first five digits.

| seed | sky | miss | now | 513317c5 |
|---|---|---|---|---|
| 004 | 26 east-west, 8 dumps, 15 degrees | harm. The sky lies 0.04 beams off, where cleaning alone has 0.02 | 2.84, 3.29, 1.00 | the same miss, at 3.29 |
| 243 | 22 east-west, a line and diffuse emission | keeps no gains | 17.7, 3.46, 3.28 | the same miss, at 3.38 |
| 008 | 6 in a Y, diffuse emission | counts as diverged | 1.94, 1.94, 2.39 | does not, at 1.89 |
| 076 | 7 compact, a far source | likewise | 7.51, 1.60, 6.99 | the same miss, at 1.64 |
| 267 | 5 east-west, a far source | likewise | 554, 1.49, 546 | the same miss, at 1.43 |

Among the first 19, only seed 007 has over 5% more error than at 513317c5: 2.27 for 2.06.

**Crowded skies beside 513317c5.** Twelve are better and seven worse. All seven make fewer reads. Each is one draw.

| seed | 001 | 004 | 006 | 008 | 011 | 017 | 020 |
|---|---|---|---|---|---|---|---|
| error at 513317c5 | 6.01 | 3.12 | 1.73 | 12.5 | 1.20 | 3.21 | 1.27 |
| now | 6.85 | 3.67 | 1.83 | 13.2 | 1.26 | 3.49 | 1.46 |

**Why so few crowded skies are near the true gains.** We fitted a shift and a scale of the whole sky to the errors of the other 23. The sky lies up to 0.04 beams off, and its scale up to 0.9%. Without those, 19 of the 23 are within 1.5 times the true gains' error, to which nothing was fitted.
With peaks of thousands of sigmas, so slight a shift is most of an image's error, and in one dump it is exactly a set of antenna phases. So this rate says little of such skies, and we did not change it.
The other four are seeds 001, 007, 018 and 029, at 1.6 to 6.8 times. Three have beams of about 20 pixels on 128, and the fourth has two dumps. `test_a_sky_that_sources_fill_ends_a_few_times_above_the_noise` bounds the worst.

**The four real sets** were self-calibrated by the command, with Briggs weights of 0, at 5b2dad866 and at 513317c5. Their residuals' rms, models' fluxes and peaks agree within 0.03%. `lwa` has an empty model in both.
