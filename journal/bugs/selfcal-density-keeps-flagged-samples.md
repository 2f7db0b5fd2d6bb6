# A self-calibration's uniform and Briggs weights counted samples that its gains had flagged

Scripts: `selfcal-density-keeps-flagged-samples`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** With `--weight uniform` and two dead antennas among 18, the final PSF was off by 0.26 from the documented formula, which `invert --gains` met to 8e-8. The image and its PSF agreed with each other, so fluxes were not biased.

**Cause.** The density was made once, before there were gains. Only the PSF was made again.

**Fix.** An image now takes its density from its PSF, so the two go back together when a run discards steps or turns to cleaning alone. Before a pass of the final clean, the density and the PSF are made again unless the density is known to suit that pass's gains. Under a limit on reads that is done before every pass over all the data, because the run may have to end with any of them. A residual that has the wrong density when the final clean begins, or when it is to be restored, is made again as `residual-reweighted`. Gains are taken to have flags if their solve counted any, or if an image made with them has less weight than one made without. The script's PSF is now off by 8e-8.

**Test.** `tests/science/test_no_harm.py::test_the_final_weights_count_no_sample_that_gains_flag`, the test of branches after it, and `tests/workflows/test_density.py`.

**Cost.** Runs with natural weights, or whose gains flag nothing, take the same steps as before. Others make one more density and PSF, and usually read the data once more. Under a limit they read them no more often, but make a density and a PSF for each pass over all of them. Runs with uniform or Briggs weights reserve room for those products, and `plan --selfcal` does not count their time. The workflow has the new field `renews_density`. With it false, as in a run that an earlier version began, 160 runs with random findings took exactly the steps and operations that they took before.

In 24 random skies with one dead antenna and uniform or Briggs weights, the image's error rose by 4% at most, and fell in others. One more run kept its gains, and its fluxes were then 2% off instead of 13%. Two runs read the data two and nine times more.

**What was left.** A run that an earlier version began keeps its one density, unless it begins again. The images of the cycles before the final clean are weighted by the first density, unless there is a limit on reads. A solve counts no flag for an antenna that it had no data for, such as one whose baselines all lie below its `--min-uv`. If those are the only flags, they show only after a pass, and only beside an image of the same data without gains. So a run under a limit on reads can still end with them in its density. That has not been seen in a real run.

**Those are settled.** An earlier version's unfinished run now begins again, so `renews_density` is gone. Each image of a cycle agrees with its own PSF, and none is a final product.
A solve now reports the share of its solutions that had no data, and under a limit on reads any such share counts as flags (`test_under_a_limit_no_image_is_needed_to_show_that_a_solve_left_an_antenna_out`).
