# The beam's correction is wrong for Q and U that rotate within the band

Script: `pb-of-a-rotating-q`. State: open.

Found by: an independent review of commit 54157aa3. 61a1122a has it too.

**How it shows.** In a band of 60%, with rotation measures of 20 to 30, the angles in `-pb.fits` were 5 to 27 degrees wrong, with no warning. The uncorrected images were right. A mosaic of such single images has the same error, and so by its code does `flux_pb`.

**Cause.** Each pixel is divided by one number, the beam's mean for a power law. Q and U change sign within the band, so no divisor is right.

**A fix that has not been tried.** The inverse of the beam is smooth in frequency, so the true mean depends only on the lowest moments of a pixel's spectrum, which the model's terms hold.
Those terms would be restored, and added with factors that depend on the beam. The export, the catalogue and mosaics would all need that. The sub-bands' images will not do, since each has its own restoring beam. The inverse also needs a bound where the top of the band has a null.

**Test.** `tests/mosaics/test_points.py::test_a_source_with_faraday_rotation_is_corrected_for_the_primary_beam` is expected to fail.
