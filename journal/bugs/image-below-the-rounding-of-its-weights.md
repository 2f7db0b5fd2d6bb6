# An image that cancels below the rounding of its imaging weights

Found while reproducing the limits of [a source outside the image](source-outside-the-image.md). State: fixed, but for dynamic spectra of few channels.

Found by: an independent review of commit 61a1122a listed it, by reading.

**How it showed.** A source of 1 Jy lay just outside an image with filled, noiseless coverage and a taper. The image's peak was 4e-3 Jy/beam, and it was off by 2.7e-6 in the L2 norm, with no warning.

**Cause.** There were two. An image's estimated error was held only against its peak. Rounding errs all over the image, and this one's rms was an eighteenth of its peak.
And the error itself was the rounding of the imaging weights to single precision, which no kernel changes. Gains, a shifted centre, `--parang` and a subtracted model were rounded in the same way.

**Fix.** An image, and a mean of images, is now judged in both norms, and is made again with a fine kernel if it misses.
A repeat that has no room for a quick plan takes a slow one, with much refolding, before it takes a kernel that is too coarse.

A pass with a fine kernel widens each sample to double precision before it changes it, and grids it so. Weights stay in single precision, since only their product with a sample matters: the sample is multiplied by what rounding took from its weight.
A chain of gains is still swept in single precision, but only for its outliers and for a solve's sums. The density is made before any image shows what it needs, so it is always stored in double precision.

A cube's planes are made from scratch that was rounded once. A plane that misses for that reason is not published. It is left for another try, like one whose scratch was lost, and that try writes doubles. So is a dump of dynamic spectra, which nothing had judged before.

At first only the warning was added, and the promise was given a new limit. That limit is gone again. Exact factors with a rounded product were tried too, and left 2.0e-6.

**What remains.** A plain invert whose density 61a1122a had already stored goes on with it. If it then cancels below that rounding, it warns.

A dump of under about ten channels may cancel by chance. At first those were made again too, and an independent review showed that a light curve of plain noise then outgrew its room (`light-curve-of-noise-outgrows-its-room`).
A dump must now cancel beyond a chance of 1e-8. So noiseless spectra of few channels, in which every dump cancels, can still miss with no warning, as in 61a1122a. They would need to be judged as a whole. One case in `tests/science/test_dynamic_spectra.py` is expected to fail.

**Test.** In `tests/coordinator/test_cancelling.py`: `test_an_image_that_cancels_below_the_rounding_of_its_imaging_weights`, `test_samples_that_are_changed_before_they_cancel` and the test after it.
[The fuzzer](../checked-predicts.md#the-fuzzer) now has tapers, gains and shifts.

**Cost.** A density takes twice the room in the store and in a quota, and each gridder reads twice as much of it. A fine pass that changes its samples needs 40 more bytes for each sample of its largest chunk, and evaluates a chain of gains in NumPy, which is slow.
A cube or dynamic spectrum that needs doubles reads its data again, shows no progress meanwhile, and needs up to two thirds more scratch. It fails if the store does not get that room.
