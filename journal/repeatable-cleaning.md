# Why two self-calibrations differed, and where that is stopped

**The problem.** `benchmarks.selfcal demo --kill --seed 3` failed at 111f88ec, and faults were not the cause: three runs with none differed
by 3.7, 3.8 and 1.7 sigma at their worst pixels.

**Where rounding grows.** Every step of two runs was compared.

| stage | difference |
|---|---|
| a pass, whose units reach a facet in any order | the last digit of 2 to 23 of 590,000 pixels, once they are stored in float32 |
| the FFTs of minor cycles, in float32 | the last digits of every pixel |
| the choice of the highest peak, where two are nearly equal | one component; the counts of iterations first differed in `model-3-2` |
| later rounds | extended emission is made of other components altogether |

The solves and the judge only passed these differences on. CLEAN is greedy, so on extended emission it is chaotic, and any difference at all is enough.

**Options.**

| option | verdict |
|---|---|
| add units in a fixed order | A facet would wait for its slowest unit, and a checkpoint would change the order anyway. Not built. |
| sum in fixed point, which is exact in any order | A checkpoint folds the spectra by an FFT, so results would still depend on when that fell. Not built. |
| break ties between peaks with a tolerance | It only moves the edge, and each of a million choices has one. Not built. |
| round what minor cycles read | Chosen. |

**The fix.** Minor cycles truncate the residual to steps of at most a 64th of the noise or of the threshold, and the PSF to steps of 2^-18. Two runs then give
them the same bits, and they are deterministic. The next residual is made from the data, so nothing that was dropped is lost. The three runs now differ by 1.6e-7 to 2.3e-7 sigma.

**What it does not do.** A pixel that lies on the edge of a step can still fall on either side. From the sizes of the differences, we estimate that this happens in under
1% of pairs of runs of `demo`. At 65,536 pixels it is to be expected somewhere, and that box's extended emission may then be cleaned into other
components, which fit the data equally well. Runs on different plans differ by the transform's 1e-7, and so do not repeat either.

**Test.** `tests/science/test_repeatable.py` changes the last digit of three pixels in every tile, and demands the same model. At 111f88ec, 529 pixels differed.

**A knife's edge that it showed.** M87 with 30 degrees of phase errors ended at 0.97 mJy/beam with no rounding, and at 1.06, 0.97 and 1.07 with steps of 2^-6, 2^-7 and 2^-9.
So the size of the step was not the cause. The last cycle had used all its 12 major cycles, and the final round was skipped whenever the twelfth happened to gain
just under 3%, although that round gains 7%. A cycle that its limit has ended no longer counts as having reached the noise.
