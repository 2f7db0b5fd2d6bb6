# The verdict counted the wrong samples

State: fixed. Found by: an independent tester.

**How it showed.** With no flags at all, `--line-channels` over 27 of 32 channels gave "84% are flagged", no thermal noise and a poor image. With another run's gains that flagged 96% of the samples, the image was good.
With each night's own phases, real ALMA data were given 4.65 mJy/beam of thermal noise in place of 1.2, so an image at four times the noise passed.

**Cause.** A pass counted the weights of 0 in its chunks as they were read. A selection is applied as such weights, and gains flag their samples only later.
The bounds that the ingest puts on the noise were dropped whenever the gains were nightly. Differences were taken between blocks of four channels, even if no twelve neighbours had weight.

**Fix.** A pass counts the samples that its selection takes, and those of them that still have weight once they are corrected. The share of outliers is of the same samples.
Each night's bounds are carried through its own gains, by the function that serves a single table. Blocks are narrow enough for three to fit between the channels that have no weight.

**Test.** `tests/test_verdict_counts.py`.

**Cost.** The count is now exact, and not taken from some rows. That is one comparison for each stored weight, and was not timed.
A self-calibration's `flagged` now includes the samples that its own gains flag.
