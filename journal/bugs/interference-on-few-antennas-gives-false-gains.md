# Loud interference on few antennas can give false gains, which are kept

Scripts: none. State: open.

Found by: a trial of 97 skies with [interference](interference-passes-for-sky.md). Only three of them were held against cleaning alone, so its rate is not known.

**How it showed.** Seed 898087 has six antennas, and errors of 1 degree and 1%. Its fluxes are 88% off, where cleaning alone has 50%, and `111f88ec` has 79%.
The image's error is 18.5 sigmas, where cleaning alone has 25.5 and the same sky without interference 1.3. The run warns only that its residual is 10.5 times the thermal noise.

**Cause.** It has not been traced. The solves find phases of 8 to 32 degrees and amplitudes of 17 to 39%, and never settle. The cycles' residual is under 3 mJy/beam, but the final one is 18, and its clean finds no source.

**How to avoid it.** Flag the interference first.

**Test.** Seed 898087 of `tests/science/test_no_harm.py::test_it_does_no_harm_that_the_true_gains_do_not`, which is expected to fail.
