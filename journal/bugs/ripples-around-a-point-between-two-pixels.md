# A bright point half-way between two pixels was restored with ripples

State: fixed. Found by: the mid-size self-calibration of `dishes` 12571899, under 513317c5 and later code alike.

**How it showed.** The image had an artefact of 72 sigma, seven pixels from its brightest source, which has 33,500. The residual was at the noise there, so nothing warned.

**Cause.** [A bright point](../between-pixels.md) is spread over 15 by 15 pixels. Under a beam of less than 3.2 pixels, restoring then takes out the ripples that this leaves on the finest scales.
It looked at the 15 by 15 pixels around the model's peak, and left alone whatever differs from a point by 0.5% there.
This source lay 0.52 of the way from one pixel to the next. It had been spread about the first, and peaked on the second. So the patch lacked one of its columns, and no longer looked like a point.

**A wrong guess.** We first blamed the kernel's design, and gave its error under the restoring beam a weight. On four PSFs that lowered the error by a quarter at best, and on one it raised it.

**Fix.** A patch that looks like no point is tried again with one more pixel all round. Always widening it was worse on `dishes` 9404, where the border held a neighbour.
With the same model, the worst artefact fell to 23 sigma, and the error from 1.04 to 1.01 times the noise. The sky then meets every aim.
`tests/science/test_subpixel.py` has such a point.
