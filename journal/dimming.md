# Judging gains by the brightness that they give back

**The problem.** Errors of phase with the variance v leave each source exp(-v) of its peak, and scatter the rest. On dozens of antennas the scattered part stands far above the noise, so a lower residual proves the gains. On hundreds it does not.
Three decisions still rested on the residual alone: [the judge's](bugs/true-gains-given-up.md), [the test for divergence](bugs/true-gains-pass-for-divergence.md), and [whether a sample's gains will do](bugs/gains-of-a-sample-dim-the-sky.md).

## The choice

`dimming_undone` is the one allowance. It takes a measured gain in brightness, and counts it only as far as significant phases predict it.

| option | result |
|---|---|
| the predicted dimming alone, as the old waiver had it | any large phases then excuse any residual, so it needed a clear first solve, which faint skies lack |
| chi squared on withheld samples | an earlier trial kept 7 of 14 harmful gains by it, since gains that absorb sky fit those samples too |
| the brightest pixel of each image | gains that gather one source and lose the others pass. So the judge sums over all the sources. A round has only its brightest |
| no more than the phases' own variance predicts | shrunk phases predict too little. One sky regained 5.1% where they gave 1.9%, so twice the variance is allowed |
| a residual within 10% of its rival's, on one flux scale | it would reject gains that took a sky's flux error from 39% to 8%, since neither clean had converged. So the regained flux is held against the noise that the gains add |

A sample on which nothing was ever solved is not judged. One whose solves were rolled back still is: leaving that out made a run end with neither gains nor cleaning alone, as `test_whatever_is_found_a_run_without_gains_gives_cleaning_alone` showed.

## Fainter phases

A solve believed a spread of phases only if it doubled the scatter of their noise. With 520 antennas, 15 degrees and gains of 6 sigmas, it so found 7.8 degrees, the run rejected them, and fluxes erred by 6.6%.
A false spread that is shrunk by its significance costs a large array almost nothing, and a missed one costs as much as on any array. So beyond 128 antennas that limit falls as 128 / antennas, for the phases that all directions share. The allowance for chance stays.
That sky then found 11.9 degrees, and kept its flux scale to 0.2%. Four skies without errors kept theirs to 0.6%.

## The ladder of large arrays

`python -m benchmarks.no_harm 87000 87040 --large` ran once, on 40 new skies of 260 to 1,910 antennas. The aim was 100 skies, for which there was no time. The scale is that of all the sources together, weighted by their power.

| aim | result |
|---|---|
| the scale is within 3% wherever the true gains' is, on 95% of skies | **missed:** 36 of 40 |
| no image that misses by 5% is called good | **missed:** 1 of 40 had no warning |
| no sky without errors of gain is harmed | **missed:** 1 of 11, under a limit on reads, and with a warning |
| good gains are not given up | none of 21 was |
| within 1.5 times the true gains' error | 34 of 40 |

| seed | sky | miss |
|---|---|---|
| 87031 | 103 sigmas, 80 degrees, limited reads, an ionosphere | a scale of 0.05, where cleaning alone errs by 84%. It was doubtful. [Its cause is now mended](bugs/delays-jump-to-their-aliases.md), and it is 5% too bright |
| 87030 | 102 sigmas, 70 degrees | 5.5% too bright, with no warning. After that fix, 3.0% |
| 87015, 87033 | about 100 sigmas, 80 and 55 degrees | 3.6% and 3.3% too bright |
| 87035 | 120 sigmas, limited reads, only an ionosphere | an error of 1.82 sigmas for 1.40, since the reads ran out. It is doubtful |
| 87002, 87021, 87023, 87025, 87036 | 470 to 1,030 sigmas | the right scale, but 1.5 to 3.2 times the true gains' error. Not traced |

Of the 36 with the right scale, 15 had a warning that made them doubtful. Six of those warnings were `smeared`, six `out_of_reads`, and three `errors_uncorrected`. The trial has only the warnings, and not the verdict's own figures.

## Smaller arrays

Seeds 87100 to 87159 of the trial of harm, and 87200 to 87207 with `--crowded`, ran beside 6f4d27a4. None was worse or better by the trial's allowances. The aim was 300 and 40 skies.
These and the ladder ran before the search for delays was mended, and before the allowance for divergence was narrowed.

## What is left

- Gains of 4 to 6 sigmas probably fit enough noise to make the faintest of these skies 3 to 5% too bright. Nothing allows for that.
- Errors that no solve can believe stay in the image. On up to 128 antennas they may dim it by 1.3 / snr², and a run that finds no large errors says nothing.
- A run whose gains against a given model do harm [does not warn of their errors](bugs/a-wrong-model-passes-for-errors-of-gain.md), even if the data have some too.
- Real phases of 5 to 10 degrees regain under 3%, so a large array may still reject them. Its image is then within 3%, but doubtful.
