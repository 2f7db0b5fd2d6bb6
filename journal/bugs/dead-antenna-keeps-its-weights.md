# An H5parm amplified a dead antenna's noise, and its weights stayed

Scripts: none. State: fixed.

Found by: an independent review of commit 513317c5.

**How it showed.** DP3 left three dead antennas unflagged, with amplitudes near 0. After `ingest --gains` the image was 23,600 times as noisy as it should be.

**Cause.** The data were divided by the gains, but the weights were kept, as they are when a run applies its own gains. That is safe for those, since a solve flags such antennas.

**Fix.** Each correlation's weight is multiplied by |g_p g_q|². The table has 20 seeds of pure noise, with three antennas of amplitude 1e-3 and the rest within 20% of 1. It gives the natural image's rms, over that with the three flagged and no weight scaled.

| antennas | seeds | weights kept | weights scaled |
|---|---|---|---|
| 24 | 15 | 32,000 to 139,000 | 0.91 to 0.97 |
| 128 | 5 | 8,400 to 31,000 | 0.93 to 0.95 |

The gains are applied to Stokes parameters, by mixing I with Q. That cannot give DP3's weights, since the lesser of two scaled weights is not the lesser weight times either scale. So each correlation's weight is read and scaled by itself, and the weights agree with `updateweights=true` to 1e-6.
At first the data were corrected by correlation too. That changed their last bits, so [no earlier ingest with an H5parm could be resumed or mended](../review-of-format-6.md).

`invert FILE --gains FILE.h5` ingests in the same way. `--copy-to` already scaled its weights by the H5parm, and with `--no-scale-weights` it now gives the run's own. An export in place may not change weights, and says that they do not suit the column.

**Test.** `tests/formats/test_applying.py::test_a_dead_antenna_is_flagged_and_the_other_weights_follow_their_gains`, and `tests/test_other_programs.py::test_we_apply_dp3s_gains_for_each_feed_as_it_does`.

**Cost.** An image by a run's H5parm with amplitudes is no longer that by `--gains RUN`, unless it is ingested with `--no-scale-weights`.

**Since then.** Uniform weighting gave a cell its full weight even if only a dead antenna's baselines reached it: 75 Jy rms, for 0.52 mJy with natural weights. So [dead antennas are now flagged](dead-antenna-drowns-an-image.md).

**Not covered.** An amplitude that is wrongly large gives its antenna too much weight. That follows from the rule that DP3 and CASA use too.
