# The fix for crowded skies cost the true run its spectrum

State: fixed. It was never released.

## How it showed

The first run of `benchmarks.true_pass` gave 231 ns for the whole self-calibration, where 475 was expected, and its thinned passes degridded only one term. We first suspected the benchmark.
But the run that it had planned warned that its model was flat, for lack of memory. An API also took 94 s to accept it, where 513317c5 took 1 s.

## The cause

[The matrix of overlaps](crowded-sky-diverges.md) has (1 + D)^2 columns for D directions, and a default plan reserves room for 8 inside the image and 12 outside. So each solution had 791 columns of sums, and not 350.
A gridder of the true cluster then had no room for the largest chunks. Only a whole plan can divide those, and with sub-bands it failed. No test planned the true run with its real memory.

## Options

| option | verdict |
|---|---|
| one matrix for each antenna, and not for each interval too | Not built. It would all but remove the cost, but only the last facet has such sums, and every facet takes steps |
| only the directions inside the image | Not built. It changes every run that has a source outside, and the layout of the sums must follow from their width |
| at most 10 directions, those inside first, unless there are over 20 | Chosen. A default plan reserves 471 columns. The sample fitted with 520, and not with 640 |

Runs with up to 10 directions, or over 20, are unchanged. A direction outside that is left out takes its whole step, as it always did.
One inside is left out only with `--directions` of 11 to 20. Its step is divided by the mean overlap. With `--directions 16`, the crowded skies 1, 3 and 15 ended at 1.30, 1.01 and 1.67 times the noise, against 1.23, 0.98 and 1.41 with the whole matrix. None diverged.

## The test

`test_the_true_self_calibration_is_accepted_by_a_sample_and_has_a_spectrum`.

## What it costs

With ten directions, a solution's sums still have 121 more columns than in 513317c5, all of which cross the network.
