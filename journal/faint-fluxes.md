# Why faint sources came out fainter than in 513317c5

**The problem.** On all three [mid-size skies](speed-since-513317c5.md), the sum of the points of 10 to 50 sigmas was 0.9 to 1.5% lower than the release's.

**The answer.** It is no defect. The release's sum was too high, since it ended one round sooner, and what is left uncleaned reads too bright.

## Finding the step

A `dishes` sky with 600 antennas, 48 channels, two dumps and 512 pixels shows it in two minutes on one core. Restoring the image after each pass of the last cycle gave these errors of the faint sum, for seed 1.

| after | 513317c5 | 2838dfd4 |
|---|---|---|
| the first read of all the data | -0.2% | -0.2% |
| a round that cleans to 2 sigmas | -1.9%, and it ends | -1.9% |
| a round that cleans to 1 sigma | | -2.8% |
| a solve on all the data, and a second read | | -2.8% |

So the two agree for as long as they take the same steps. That clears the coarse kernels, the stored shares, the screens and the faster minor cycle, which were our first guesses.
The whole difference comes from the second of [the two deltas](deltas.md), whose round cleans deeper.

## Which is right

The true sky cannot tell, since the noise moves the sum of a dozen sources by 1 to 2%. So we made the ideal image: the true sky, plus the image of the same noise corrected by the true gains.
A first try left the noise uncorrected, and then shared only half of its variance with the runs'.

Four new skies had 700 sources. The table has each run's error of the faint sum, less the ideal image's.

| seed | faint points | after the first read | 513317c5 | 2838dfd4 |
|---|---|---|---|---|
| 3 | 21 | +4.9% | +1.7% | +0.1% |
| 4 | 8 | +2.1% | -1.4% | -1.1% |
| 5 | 13 | +4.5% | +1.8% | +1.3% |
| 6 | 16 | +4.5% | -0.7% | -1.0% |
| rms | | 4.2% | 1.5% | 1.0% |

Each round brings the sum down towards the ideal. Points of 5 to 10 sigmas show it best: they are 6 to 11% too bright after the first read, and 1 to 3% at the end.
The two largest differences between the versions, on seeds 3 and 5, are both gains. On seed 4 the release took the further round too.

We did not find out why an uncleaned source reads too bright, and did not repeat this on the mid-size skies themselves.
A schedule that drops the round to 1 sigma would bring the excess back.
