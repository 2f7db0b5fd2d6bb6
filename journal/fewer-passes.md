# Fewer passes in a self-calibration

**The problem.** The true run rehearsed at 2.3 hours, and its disks bound it. The mid-size run took 43 s in 32 steps. On 64 machines every thinned pass and round cost 15 to 70 s, however few its visibilities. So whole steps had to go.
[An independent check](promises-with-the-index.md) had also seen seven runs of eight give up [the one read](wider-sample.md), and nobody knew why.

## Why large arrays fell back

There were two causes, and neither fall-back was needed.

**A sample of two chunks.** Those runs had 72 chunks: nine regions of the uv plane, in eight blocks of channels. They were thinned 36 times, so seven regions were missing. Up to eleven passes made a model that fitted the other two.
The wider sample's first residual was then 15 to 46 times its noise, which the run took for a galaxy's holes. But that sample had none: the read that followed found the same rms to 3%.
A large array's first sample now keeps 32 chunks, or a third of the data. One of those skies went from 43 steps and 8.8 reads to 29 steps and 6.0. Small data read more of themselves in each thinned pass, and data with over 2,000 chunks are thinned as before.

**Errors that a sample cannot prove.** A first solve must reach a significance of 10, or the run cleans all the data without gains, and never thins again. With 25 degrees of error, two faint galaxies reached 6 on their samples, and took 16 reads.
Such a solve is now repeated on the wider sample, where the cycles stay if that proves the errors. `galaxy` 9414 went from 16.3 reads to 5.8. This asks no less than a run that does not thin.

Bright galaxies still solve in every read. With four blocks of channels, a quarter of the chunks sees each region of the uv plane at one frequency. We suspect that this leaves their spectra free, and did not test it.

## What went

| change | why it is safe |
|---|---|
| The last thinned round is skipped if its residual is within 1.1 times the noise and the gains are still, and so is the pass after it. | The next cycle begins by cleaning that same residual. |
| After a sample of 32 chunks or more, the first wider pass searches the sky and makes its whole step. If its residual is at the noise, no second follows. | The second had only changed the gains by a fifth of their noise. After a damped step, 9% of the first sample's variance would stay in them. |
| A run with no dirty image of all its data gives each sample a density of its own. | Those images only steer. The density of all the data is made once, with the gains' flags. |
| The one read does not fill the nodes' caches. | Only deltas follow, and the PSF has cached their weights. A run that must read again fills the caches then. |
