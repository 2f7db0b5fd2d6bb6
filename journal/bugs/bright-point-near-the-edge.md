# On few antennas, a very bright point between pixels is cleaned badly, most of all near the edge

State: partly fixed. Found by: `benchmarks/edge_points.py`, with offsets further inside.

**How it showed.** A plain clean of seed 904217 stalled at 33 sigmas, with fluxes 8% wrong. Seed 904050, with a point 1.5 pixels from a corner, had 17 even with no errors of gain.

**Cause and fix.** The PSF was cut off, a box's padding was taken for data, and no point near the edge was fitted between pixels. [The journal](../cut-psf-and-edges.md) has each.

## The exceptions to the fit

Seeds 931000 to 931079 have a point 0.3 to 20.5 pixels inside, and no errors of gain. Each was cleaned once with `--auto-mask 5 --auto-threshold 1`, and with its weights, `--mgain`, `--multiscale` and `--spectral-terms` drawn at random. Of the 80, 25 ended at over 1.5 times the thermal noise, and two diverged. Nearly all fell under an exception to [the fit between pixels](../between-pixels.md).

| cause | fix | a seed, before and after |
|---|---|---|
| There was no fit if far sidelobes passed 0.06, since radler had then diverged | It begins once a clean with fixed gains finds over twice the thermal noise. One band then uses Clark's CLEAN, which continues the PSF | 931041: 5.99, 1.03. 931050, which diverged: 4.46, 1.21 |
| There was none with `--multiscale` on one band | It was tried, and undone as told below | 931021: 1.86, 0.85 |
| There was none on the image's last pixels | It was tried, and undone as told below | 931014: 1.58, 1.22 |
| A lopsided kernel is wrong just beyond the longest baselines, where the restoring beam still sees it | The kernel is [designed for that beam too](edge-point-is-redrawn.md) | 931023: 1.42 with the other fixes, and 0.9 with this too |

Ten of those 25 still pass 1.5, and none diverges. With radler in place of Clark's CLEAN, the fit made 12 of 18 diverge. Without an automatic mask, Clark's CLEAN did no better than radler on 18 of the worst, so radler still cleans there.

Two other rules were tried for high sidelobes. Fitting only points of over 500 sigmas left 15 misses. Fitting in every round, even while the gains change, took the self-calibration of seed 820145 from 15.2 sigmas to 9.7. But it failed three tests, one of them by a false second flare in seed 902441, and was not kept.

Seeds 904217 and 904229, with one spectral term on a wide band, already ended at 1.02 before these changes. Seed 7047 has a source of 73 Jy two pixels beyond the edge, which no clean of that image can hold. Without its errors of gain it does not diverge.

**Review.** An independent review found that the multiscale clean of `m87` had become 1.55 times as noisy, since Clark's Gaussians are poorer than radler's there. So `--multiscale` on one band again has no such fit, and seed 931021 is expected to fail. The fit on the last pixels made the residual of `tests/test_thinning.py` rise and fall for two more passes. It was undone too, and so seed 931014 is also expected to fail. The counts above were made before either.

**Test.** `tests/science/test_convergence.py`.

**Cost.** Around such a point, the image is no longer exactly the residual plus the convolved model, so that promise's exception is wider. An independent review measured a difference of up to 3.3 sigmas. A round's record has one more field. The 25 cleans took 7% fewer major cycles.

## What is open

- **Grating lobes beyond the PSF's edge.** An evenly spaced line of antennas with a few dumps has high sidelobes that lie over half the image from a bright source, and the PSF's known part does not foretell them. They are cleaned as sources, which later rounds undo only slowly. Seeds 904374 and 931045 end at 80 and 45 sigmas. Continuing the PSF did not help. A direct sum of the PSF at twice the width gave 9.9 and 0.96, but a run would need a second plan with four times the pixels for that, which was not built. The expected failure is `test_grating_lobes_beyond_the_psfs_edge_do_bounded_harm`.
  We also tried keeping each round within the PSF's reach of its highest peak, while that has over 300 sigmas. The two seeds, by then at 119 and 45, went to 34 and 1.3, so the test still failed.
  Nothing in the known PSF tells those arrays from others, since its highest sidelobe is only 0.11. On 18 other east-west skies none gained over 6%, six took one or two more reads, and one went from 4.3 sigmas to 5.8. So it was not kept.
  Making only a spoilt first round again in that way has not been tried.
- **A very bright point within two pixels of the edge.** No kernel with so few pixels on one side is exact enough. Since it has been [designed for the restoring beam](edge-point-is-redrawn.md), seed 904200, of 28,000 sigmas, is at the noise. Seed 941057, in a corner, still has 4.0 times it.
