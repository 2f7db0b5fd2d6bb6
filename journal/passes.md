# How much self-calibration reads

## The problem

At 20 GB/s a day holds four passes over 400 TB, and the default run took 17 to 38. Each cycle's noise showed why
that was wasteful. On 27 antennas with 4,096 channels, the first eleven residuals were 2 to 150 times the thermal
noise, so they could not see most of what they read. And every image stayed stored: a quota needed room for 75.

"Reads" below are in units of all the data. Figures are from `benchmarks.selfcal` on 5 shared cores, with one seed
each while choosing. The final ones are in [the guide](../docs/selfcal.md#large-data-are-thinned).

## Which data to leave out

Only whole chunks save reading, since a chunk has one checksum. Three ways were weighed, and the last was built:

- **Some dumps.** Their gains say nothing of the others'.
- **The same few blocks of channels for every row.** At 1 in 63 that is half a percent of the band. One block of
  interference would spoil it, and the gains would be those of one frequency.
- **Another block for each group of rows.** It is a view like any selection, so plans, ledgers and the proof of
  exactly-once did not change. Choosing among 1.2 million chunks of `karoo` takes 0.6 s, and 2 kB to store.

The PSF and dirty image of all the data come first, as before, and the first model is made from them. A round of minor
cycles takes the PSF of whichever residual it reads, and noises are compared only between residuals of the same data.

## One block for each row was too few

The first version read 4.8 to 8.6 on five kinds of data. Then solves began to be [centred](selfcal.md), from each
antenna's slope of phase across the band. With one frequency on each baseline that mostly failed. The sky stayed
displaced within the thinned noise, and the first solve on all the data moved it at a stroke. With constant gains:

| antennas | one block: reads, and residual over thermal | two blocks |
|---|---|---|
| 20 | 14.9, 1.07 | 6.4, 1.04 |
| 27 | 9.4, **3.57** | 6.1, 1.02 |
| 60 | 5.0, 1.03; on other seeds 8.1, 11.1 and 5.0 | 6.0, 1.05 |
| 27, drifting gains | 5.1, 1.00 | 5.9, 0.99 |

I first blamed the order of the blocks, since neighbours in uv had neighbouring frequencies. Scattering them left the
first row at 10.6 and 1.32, and it was taken for divergence. I then allowed one block from 100 antennas up, on one good
seed at 60, until three more seeds showed otherwise. Now every array that is centred keeps two.

On `wide` even two were too few, and the late shift left 1.14 times the noise and a flux 1.15% wrong, after 19.2 reads.
So the cycle on all the data is not centred: 1.05, 0.35% and 13.2 on the same seed. Whether one block would do again,
now that nothing moves the sky late, was not tried.

## Knowing when to stop

With the old rules, the passes over all the data were most of the cost: 5 and then 1 more, for 16,000 channels,
of which the last four lowered the noise by 4%. On `wide` the final clean ran 6 passes while a corner's peak grew from 9
to 102 sigma, never doubling, and left 1.29 times the thermal noise where stopping leaves 1.05.

- **The thermal noise comes free.** A residual of thinned data has variance k T + E, and the next, of all the data,
  T + E. That gives T under any weights. It is trusted only if the thinned noise had settled.
- **A round that has nothing to gain makes no iterations**, so the residual that it read is still exact, and is published.
  The same rule spares small runs their final clean's passes, when the deep cycle has converged.
- **It first skipped cycles that it should not.** It compared only the settings of cleaning, so a cycle that asked for
  amplitudes after one of phases was dropped unsolved, at 32 times the noise. [The audit](audit.md) found that. Now
  a residual must have had a solve of the latest cycle applied.
- **A peak that has stopped falling** was at first let be, whatever its height. That is how the 3.57 above was published,
  with a peak of 150 sigma. It may now be at most three times what noise alone gives.
- **Deeper rounds on all the data** (`mgain` 0.96 for 0.8) took the same three passes to 1.04 instead of 1.08.
- **Fused passes swing** when something is really left to do, so only the first three are fused.

Stopping the thinned cycles at 2.5 sigma, so as not to fit their noise, did not pay. On five kinds of data it read 5.1,
5.2, 6.4, 5.8 and 4.8, against 5.1, 5.2, 8.6, 6.0 and 4.8, and left up to 6% more noise.

Faint data stop thinning at their first solve, and read 10.2 where they had read 10, with the same residual.
`wide` still reads 13: its corners' peaks stay near 20 sigma, and its rounds are held to a fifth of the peak.

## Not built

- **The PSF and dirty image in one read** would save one read in five, but none of the gridding, and needs two images in
  every facet. **A PSF from the weights alone** needs a checksum that stored chunks do not have.
- **A middle level.** Data too faint for k go straight to all of them, though k / 8 might do.
- **Leaving out groups of rows**, for data with few channels. It would leave holes in each dump's uv coverage.

## What stays stored

Deleting each image once the next exists would break going back and branching, so `state/retention.py` lists what
those need. An image is marked as expired in the commit that ends a later step, and its tiles are deleted after that
commit. A crash in between leaves them to the run's sweep. Nothing expires until a run holds more than its quota has
reserved, so a short run keeps every step. A property test steps runs through random findings, and checks that no step
needs an image that has gone.
