# An image that cancels below the rounding of its imaging weights

Found while reproducing the limits of [a source outside the image](source-outside-the-image.md). State: fixed.

Found by: an independent review of commit 61a1122a listed it, by reading.

**How it showed.** A source of 1 Jy lay just outside an image with filled, noiseless coverage and a taper. The image's peak was 4e-3 Jy/beam, and it was off by 2.7e-6 in the L2 norm, with no warning.

**Cause.** There were two. An image's estimated error was held only against its peak. Rounding errs all over the image, and this one's rms was an eighteenth of its peak.
And the error itself was the rounding of the imaging weights to single precision, which no kernel changes. Gains, a shifted centre, `--parang` and a subtracted model were rounded in the same way.

**Fix.** An image, and a mean of images, is now judged in both norms, and is made again with a fine kernel if it misses.
A repeat that has no room for a quick plan takes a slow one, with much refolding, before it takes a kernel that is too coarse.

A pass with a fine kernel widens each sample to double precision before it changes it, and grids it so. Weights stay in single precision, since only their product with a sample matters: the sample is multiplied by what rounding took from its weight.
A chain of gains is still swept in single precision, but only for its outliers and for a solve's sums. The density is made before any image shows what it needs, so it is always stored in double precision.

A cube's planes are made from scratch that was rounded once. A plane that misses for that reason is not published. It is left for another try, like one whose scratch was lost, and that try writes doubles.

At first only the warning was added, and the promise was given a new limit. That limit is gone again. Exact factors with a rounded product were tried too, and left 2.0e-6.

**Dynamic spectra** were summed from rounded pieces too. With gains, a model or `--centre`, noiseless ones that cancel in every dump missed with no warning, by up to 3.5e-5 (`few-channels-miss-in-silence`).
A run that changes its samples now keeps them in double precision from the start, and is accepted with the room and the memory for that. Any model is predicted with the finest kernel. If the workers have no room for that one, the run takes the next, and warns.
The sum also took channels as evenly spaced if that cost under 1e-9 radians, which a spectrum of 1e-3 of its input would show. They must now be even to their own rounding.
Spectra that are all under 1e-5 of their input now warn, as images do. So do those whose model cancels too far for the finest kernel. The fuzzer found that neither did.

We first made a dump again from doubles if it was under a tenth of what random phases give. Independent reviews showed that a light curve of plain noise does that by chance, and the run then outgrew the room that it had been accepted with (`light-curve-of-noise-outgrows-its-room`).
Allowing for the number of channels was not enough, since one noisy channel or a sidelobe can rule them all (`dynspec-with-a-thin-channel-outgrows-its-room`). So that was undone.
Judging the spectra as a whole would have made such repeats rarer, but a spectrum may be a single number. It was not built.

**Runs under way.** A plain invert that 61a1122a had begun at first went on with its rounded density and checkpoints. With Briggs's weights, it then warned of an error of 2e-6. With a taper or `--centre`, nothing would have counted the rounding in its checkpoints.
Any that has a density, a taper or another centre now begins again, and so loses its saved work. The one with Briggs's weights ended at 2.9e-8, with no such warning.

**Test.** In `tests/coordinator/test_cancelling.py`: `test_an_image_that_cancels_below_the_rounding_of_its_imaging_weights`, `test_samples_that_are_changed_before_they_cancel` and the three of dynamic spectra. `tests/service/test_dynspec_plans.py` checks their room, and a cluster that is too small for the finest kernel.
For upgrades, `tests/state/test_beginning_again.py::test_so_does_one_whose_weights_or_shifts_were_rounded_to_single_precision`.
[The fuzzer](../checked-predicts.md#the-fuzzer) now has tapers, gains, shifts and dynamic spectra.

**Cost.** A density takes twice the room in the store and in a quota, and each gridder reads twice as much of it. A fine pass that changes its samples needs 40 more bytes for each sample of its largest chunk, and evaluates a chain of gains in NumPy, which is slow.
A cube that needs doubles reads its data again, shows no progress meanwhile, and needs up to two thirds more scratch. It fails if the store does not get that room.
Dynamic spectra with gains, a model or `--centre` always need that room. For 1e7 samples on a busy machine, `--centre` took 3.5 core-seconds where it had taken 2.2, and a model of 2,048 pixels took 10.7 where it had taken 6.3.
