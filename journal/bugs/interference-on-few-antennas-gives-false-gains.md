# Loud interference on few antennas can give false gains, which are kept

Scripts: none. State: fixed.

Found by: a trial of 97 skies with [interference](interference-passes-for-sky.md). Only three of them were held against cleaning alone, so its rate is not known.

**How it showed.** Seed 898087 has six antennas, and errors of 1 degree and 1%. Its fluxes are 88% off, where cleaning alone has 50%, and `111f88ec` has 79%.
The image's error is 18.5 sigmas, where cleaning alone has 25.5 and the same sky without interference 1.3. The run warns only that its residual is 10.5 times the thermal noise.

**Cause.** An image with no model judged samples against their own row, but never whole rows. A broadband burst fills its row, so it stayed in every such image.

1. The dirty image had an rms of 24 mJy/beam "without its outliers", and 26 with them. The first round found no source, so the run did not see that outliers ruled it.
2. Cleaning alone put -0.1 Jy of noise peaks in its model, and the last cycle went on from that model.
3. Passes with a model did reject the rows, so the residual fell to 4 mJy/beam. But the gains were solved against those false peaks, and never settled.
4. The final clean began again with no model, so the rows were back, at 18 mJy/beam. It found no source, and so never made a pass that would have rejected them.

**Fix.** A self-calibration's images judge whole rows with or without a model (`Invert.chunk_preparer`), and an export does the same. The error is now 1.3 sigmas, as it is without the interference, and the fluxes are 3% off.

**Test.** Seed 898087 of `tests/science/test_no_harm.py::test_it_does_no_harm_that_the_true_gains_do_not`.

**Cost.** A flare's rows are now missing from the dirty image too, as they are from the cycles' residuals. [The trial](../sky-among-outliers.md#the-trial) has this change in it.
