# The beam's correction is wrong for Q and U that rotate within the band

Script: `pb-of-a-rotating-q`. State: partly fixed.

Found by: an independent review of commit 54157aa3. 61a1122a has it too.

**How it shows.** In a band of 60%, with rotation measures of 20 to 30, the angles in `-pb.fits` were 5 to 27 degrees wrong, with no warning. The uncorrected images were right. A mosaic of such single images has the same error, and so by its code does `flux_pb`.

**Cause.** Each pixel is divided by one number, the beam's mean for a power law. Q and U change sign within the band, so no divisor is right.

**Fix.** A pixel's spectrum is its model's terms, restored with the whole band's beam, plus each sub-band's residual. The stored sub-bands will not do, since each has its own restoring beam.
In Q, U and V, what departs from the assumed power law is divided by each sub-band's beam, with a correction for the beam's slope there, and is added. The export, the catalogue and mosaics share that code. It needs nothing new from a run, so earlier runs need only be exported or joined again.
The script's angles are now within 0.1 degrees.

Dividing every pixel in that way would be simpler, but would raise the noise of the empty sky, without bound near a null. So a departure counts from 6 sigmas, and in full from 9.
No sub-band is divided by less than 2%. A pixel is blank if such sub-bands could matter, since the data then hold no answer.

**Test.** `tests/mosaics/test_points.py::test_a_source_with_faraday_rotation_is_corrected_for_the_primary_beam`, and `tests/test_primary_beam.py::test_a_rotating_source_is_right_or_else_blank_where_the_beam_hides_a_part_of_the_band`.

**Cost.** A corrected image, catalogue or mosaic of Q, U or V reads every term and sub-band, and holds a tile of each sub-band at once. Stokes I is as it was.

**Not covered.** An image without sub-bands has no record of a rotation, nor has a sub-band of any within it. A mosaic that 61a1122a began is finished as it was begun.
No correction of such an image can be right. Take a band of two equal halves, in which the beam is 0.8 and 0.4. A source whose Q is 1 and -2 Jy in them gives a pixel of 0, as empty sky does, but its true mean is -0.5 Jy. Only another pass over the data, with more sub-bands, can tell them apart, and that is what `--sub-bands` and `--channels-out` make.
The expected failure is `test_one_in_an_image_without_sub_bands_has_a_bounded_error`, in `tests/mosaics/test_points.py`.
