# A restoring beam of over 115 pixels was cut off

Scripts: `wide-beam-is-cut-off`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** With a beam of 171 pixels, the restored image was off by 1.5e-3 of its peak, and with one of 284 by 9e-2. Each source ended in a square edge, and nothing warned.

**Cause.** A box is restored from the model within its margin of 256 pixels, and the beam was cut there.

**Fix.** If the beam reaches further, each facet also reads the model beyond the margin, a block at a time, and adds what the wings bring from it. That holds for sub-bands too. The script's errors are now 5e-8 and 3e-8.

**Test.** `tests/operations/test_residual.py::test_a_beam_that_is_wider_than_a_margin_restores_the_whole_image`

**Cost.** Restoring with a beam of over 85 pixels takes a few more FFTs for each box. The catalogue and the spectral indices got the wings [later](catalogue-lacks-far-wings.md).
