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

## A cored sky that is a limit

Case 8201 has 30 points of 3 to 0.2 Jy on 128 pixels, and a cored array of 96 antennas whose PSF is so broad that the dirty image's rms is a quarter of its peak. It had ended at 2.9 to 3.3 times the noise, and now ends at 2.3, with a warning.
The release gives up its gains, and ends at 9.7. The errors of the whole images are 55 and 53 sigmas, where the true gains give 1.1. No pass had a coarse kernel. So the data hold enough, and neither version finds it. We did not hunt further.
