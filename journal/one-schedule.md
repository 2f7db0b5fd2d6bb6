# One schedule for every size, with fewer steps

**The problem.** Behind an ionosphere the true run made 29 passes over samples and 26 rounds, against 13 passes with no screen ([halos](halos.md#the-true-run)).
Data of under 1e11 visibilities were refused the wider sample once they had screens. They solved in every read, and then cleaned again from nothing, so [the run on 24 machines](selfcal-behind-a-screen-on-32-machines.md) read its data nine times.

Unless it says otherwise, a figure here is one run in one process, and "before" is 82e7f9f6. An error is over the thermal noise, and an artefact is in sigmas. Passes leave out the samples' densities.

## What was chosen

| change | what it replaces | its own gain |
|---|---|---|
| Data of any size use the wider sample behind screens. | solving in every read, and a second clean | sky M: 11 reads become 2, of which one is the dirty image |
| The model is kept. | cleaning the thin sample again | 4 passes and 3 rounds |
| A large array takes its directions from its second model, if that reaches 15% of the first peak. | the third | 1 pass and 1 round, with the next two rows |
| The round before a trial lists the sky. | a solve that only listed it | 1 pass and 1 round |
| A sample with more bright sources than directions tries screens along with those directions. It keeps them only above 1.8 degrees. | waiting for the directions' phases | 1 pass and 1 round, and the recorded sky's error goes from 1.27 to 1.19. A sky with no screen pays for one dearer thin pass |
| Other trials wait until `peaks_lost` x `rest_snr`² is 2, and are repeated only once that has doubled. | three trials, and more above a loss of 3% | mid-size skies make no trial, where they made three. Seed 41230 no longer finds a false screen |
| Passes over samples apply screens to the list of their own model. The first step is whole, and later ones 0.85. | the list of the model before, and steps of 0.7 | sky K: the steps' chi squared goes 6.5, 2.6, 0.8, for 6.5, 4.6, 2.6 |
| Screens have settled when a step is within their noise. The thin sample is left after two such steps, and the wider one after one, within 1.3 times its noise. | counts of steps, a limit of half that, and a flag in the attempt | about 2 thin passes and 1 wider one |
| A remainder beside a source on the edge is no source outside while screens may explain it. | taking it at the second solve | it ends a swing between the model, the screens and that source, which on sky M grew in each pass |
| Rounds on the wider sample behind screens, and the read's round, go to 1% of their peak. | 5% | one delta of two or three, on three `dishes` skies of three |

**The signal of a trial can be predicted.** The directions measure the phases' variance as a loss, and the rest of the sky has a measured signal to noise. Their product was within a factor of four of the trial's `screen_signal` wherever we looked, from 0.3 to 1,900.
In `dishes` the directions hold nearly all the power, so the rest has 4 to 10 sigmas, and no trial on a sample can succeed.

**The swing was the list's.** [An earlier page](screens.md#the-solve) suspected that. We first tested it with a solve of no step between each round and its pass. Listing the screens' sky gave all of the gain, and the directions' points none.
So the round writes that list, and no step is added. Such a pass has the residual of no stored gains, so only passes over samples do it.

## Results

| sky | passes, rounds and reads before | now | error and artefact before | now |
|---|---|---|---|---|
| the recorded one: 600 antennas, 2 dumps, 13 degrees | 26, 26, 1 | 14, 15, 1 | 1.19, 372 | 1.19, 150 |
| K: 400 antennas, 2 dumps, 13 degrees | 27, 26, 1 | 17, 16, 1 | 1.13, 28 | 1.14, 54 |
| K with another seed | 30, 30, 3 | 20, 21, 2 | 2.24, 532 | 2.31, 786 |
| M: 640 antennas, 3 dumps, 10 degrees, no limit on reads | 18, 24, 11 | 15, 15, 2 | 1.11, 194 | 1.25, 305 |
| mid-size, seed 41230 | 11 reads | 15, 13, 2 | | 1.01, 22 |
| seed 7433 on 700 antennas and 512 pixels, with 14 dumps | | 13, 10, 2 | | 1.01, 10 |

These skies guided the design, and some rows lack its last small changes. 6f4d27a4 gives the recorded sky 1.13 and 39, so something else had made that worse before this work.

**On 24 machines** the run took 452 s for 3,049, with other changes of the same day, on quicker machines, and with a rack lost. After its dirty image it made one read and one delta. Its error was 1.01, but its worst artefact was 189, until [points at an edge](bugs/edge-point-rings-when-restored.md) were mended.

**The mid-size run** was timed in turn with 6f4d27a4 on 32 cores, with other changes of the day, and with new seeds. The host was busy, and mostly during our turns. The brackets have the seconds for which its cores waited, during both runs of a turn.

| seed | 6f4d27a4 at 1 and 10 degrees, s | now | error and artefact at 10 degrees | now |
|---|---|---|---|---|
| 52101 | 35, 54 (3) | 58, 44 (699) | 1.07, 162 | 1.01, 22 |
| 52102 | 37, 57 (174) | 47, 60 (587) | 1.37, 445 | 1.01, 17 |
| 52103 | 47, 74 (419) | 32, 54 (128) | 1.58, 565 | 1.01, 20 |

That shows nothing about speed, but [a quiet repeat](the-short-schedule-on-real-machines.md#on-one-machine) does. Both read the data 2.8 times at 1 degree, and 3.1 or 3.2 times at 10. The better images may be owed to the bug fixes since that release.
Nine more new seeds, 52203 to 52211, ran in one process at 10 degrees, and read the data 3.1 to 3.6 times. Their errors were 1.01 to 1.03, but one had an artefact of 160, and one a bright flux that was 5.2% low. Neither was traced, or run on older code.

**The ladder of large arrays** first had 3 of 38 new skies worse, and none better. In two, phases of 70 and 80 degrees that were still being found passed for a loss, and then for a screen. In the third a shallow second model gave poor directions.
A loss now counts only if its solve changed the common gains by under 0.2 radians, and early directions need that depth of 15%. Those three then had errors of 3.57, 1.71 and 6.29, against 3.00, 1.67 and 6.29 before, so the first is still worse.
The rest of the 38 were not run again. None of 7 more from the ladder, 8 crowded skies and 20 from the trial of harm was worse or better. The last have too few antennas for any of these rules.

**A trial that nothing prompted found false screens** on the sky of `test_the_image_keeps_nothing_that_was_fitted_to_the_holes_of_a_sample`, and the run diverged and gave up its gains. Sidelobes of 0.35 had kept a third of the flux out of its model, and the screens fitted that.
Such a trial now needs a second round that has reached a tenth of the first peak. The trials above came before this rule, which only removes trials. Screens that are once found are still never given up.

## What failed

| guess | what happened |
|---|---|
| Whole steps would converge sooner. | With the old list their chi squared stayed at 5 to 7. With the new one it fell more slowly than at 0.85. |
| The swing is a shift of each source, which the model and the screens both take. | Taking that shift out of the screens' step changed almost nothing. |
| The swing at a corner is the undamped spectrum of the source outside. | A step of 0.3, or none, left it. |
| A model that never goes deep need forget nothing. | Without forgetting, two skies of three were worse: 1.23 for 1.14, and 1.36 for 1.29. |
| One step within the noise is enough on the thin sample. | The search of the outliers then took the model's errors for a burst. Sky K still gives that false warning in some runs, as it did before at 1.5 degrees. |
| Once the screens are still, the read can follow at any residual. | The recorded sky ended at 1.29, and sky K read its data four times. |
| Screens that shrink to nothing can be dropped. | Their prior can collapse for one solve and recover, as it does in `tests/test_screens.py`. |

## What stands in the way

- **A bright point that is refracted beyond the last pixel.** `karoo` has one in each corner, and a few dumps move the whole sky by 0.2 pixels. The model then needs large pixels of both signs, which the restoring beam shows.
  Every artefact of over 130 that we located was there. We suspect the same of the 189. A miniature of that command, with 2,000 antennas and 4 dumps, had 439.
- Two close points gather a chequered pattern that the second clean used to remove. The recorded sky has an artefact of 108 beside one. Its beam is under two pixels wide.
- The dirty image of all the data is a promised product under 1e11 visibilities, and so is still a read.
- Faint large arrays still [solve in every read](bugs/gains-of-a-sample-dim-the-sky.md). Nothing was tried for them.
- Behind an ionosphere the mid-size run needs up to three wider passes for its directions, whose sources sharpen by only a third in each.
