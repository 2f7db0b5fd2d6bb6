# A slow trend hid a faint flare

State: fixed.

## How it showed

[A review](../review-of-deltas-and-kernels.md) saw a flare of 0.02 Jy on the brightest source of seed 9202 lose a quarter of its flux, with no warning. No pass of that run had a coarse kernel.
On eleven draws of the noise, 513317c5 missed the flare once, and lost 8%. We missed it on three of the first seven, and lost 24 to 28%.

## The cause

A direction's rise must be 8 times its light curve's own scatter. This one was 21 to 29 sigmas of the noise, but only 4.5 to 7.6 times that scatter. Most of the scatter was a trend of 0.5% across the track, from errors of the model.
The release went on cleaning into the noise, which wore the trend down until the flare passed. Our cycles rightly end at the noise, and so left the trend.

## The mend

With 18 intervals or more, a rise also counts if it is 8 times the scatter from one interval to the next, both above the usual level and above the median of the nine around it. It must still pass all the other tests.

| errors of the flux on ten draws | missed | worst | rms |
|---|---|---|---|
| 513317c5 | 1 | 11% | 5% |
| now | 0 | 17% | 8% |
| a fit that knows the rest of the sky, but not the gains | | 11% | 5% |

So this sky's flare is found more often than in the release, but is measured less well. Before the mend, nine other skies had errors of at most 3.5% in the release and 5.6% here, and none was missed.

We first made the cycles go on while a rise of 4 to 8 was still changing. That found one of the three flares. On the other two the gains settled, and the trend stayed.

## The trend was our own

Ten new draws showed that the 8% was no chance: the flare came out 7% too bright on most of them. On 24 new skies the error was twice the release's. So the cause above, errors of the model, was a wrong guess.

Printing each source's brightness showed that the bright ones were steady to 0.1 or 0.2%, while the mean of "the others", against which a rise is measured, wandered by 0.5%. That mean is the corrected data times the common gains.
But the common gains were averaged over the antennas with the weights of the rest of the sky, and the data with each source's own. Once the bright sources are directions, that rest is a remnant which a few antennas see.
So its mean of the gains held a part of the antennas' own errors. The release has the same line. Its remnant was probably more even, since it cleaned into the noise, but we did not check that.

Each part now averages the common gains with its own weights. These flares have 0.02 Jy, lie on the brightest source of 32 antennas, and are left to the solves. The seeds and draws were each drawn once, and two of the seeds showed the cause.

| | 513317c5 | before | now | a fit that knows the rest of the sky |
|---|---|---|---|---|
| seeds 61843000 to 61843023: missed | 2 | 3 | 0 | |
| mean error of the flux | -2.0% | -4.6% | -1.4% | |
| its rms | 4.4% | 8.6% | 5.2% | 4.5% |
| the worst | 13% | 20% | 13% | 9% |
| reads | 13.8 | 17.2 | 17.3 | |
| seed 9202, draws 101 to 108: rms | 6.9% | 12.8% | 4.0% | 3.6% |

The last column is the error that the noise itself gives if each dump's gains are unknown, so little is left to gain. The rule for a slow trend stays, though these skies may no longer need it.

**Test.** `tests/science/test_flaring_sources.py::test_the_antennas_own_errors_hide_nothing_of_a_faint_flare`.

## A cored sky that is a limit

Case 8201 has 30 points of 3 to 0.2 Jy on 128 pixels, and a cored array of 96 antennas whose PSF is so broad that the dirty image's rms is a quarter of its peak. It had ended at 2.9 to 3.3 times the noise, and now ends at 2.3, with a warning.
The release gives up its gains, and ends at 9.7. The errors of the whole images are 55 and 53 sigmas, where the true gains give 1.1. No pass had a coarse kernel. So the data hold enough, and neither version finds it. We did not hunt further.
