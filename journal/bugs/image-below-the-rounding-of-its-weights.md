# An image that cancels below the rounding of its imaging weights

Found while reproducing the limits of [a source outside the image](source-outside-the-image.md). State: partly fixed.

Found by: an independent review of commit 61a1122a listed it, by reading.

**How it showed.** A source of 1 Jy lay just outside an image with filled, noiseless coverage and a taper. The image's peak was 4e-3 Jy/beam, and it was off by 2.7e-6 in the L2 norm, with no warning.

**Cause.** There were two. An image's estimated error was held only against its peak. Rounding errs all over the image, and this one's rms was an eighteenth of its peak.
And the error itself is the rounding of the imaging weights to single precision, which no kernel changes.

**Fix.** An image, and a mean of images, is now judged in both norms. So one whose kernel is at fault is made again, and this one states its error and warns.
A repeat that has no room for a quick plan now takes a slow one, with much refolding, before it takes a kernel that is too coarse. It misses for want of room only if no such plan fits at all.

**What remains.** The image above is still off by 2.7e-6. It needs an rms below about a twentieth of what the same samples give with random phases, which any noise in the data prevents. Gains, a shifted centre and a subtracted model are rounded in the same way.

Exact weights were tried in the reference, to see what would do. With its factors in double precision and only the product rounded, the error was still 2.0e-6. So chunks would have to carry double precision from the weigher to the gridder,
and so would the stored density, the gains' products, the phase shift and a cube's pieces. That was not built.

**Test.** In `tests/coordinator/test_cancelling.py`, `test_an_images_stated_accuracy_holds_in_the_l2_norm_too`, and the one after it, which is expected to fail. Also `test_a_slow_plan_is_taken_before_a_kernel_that_is_too_coarse` in `tests/service/test_late_planning.py`.

**Cost.** Each facet sums the squares of its pixels. A few more images are repeated, and a repeat on a cluster that is short of memory may take far longer.
