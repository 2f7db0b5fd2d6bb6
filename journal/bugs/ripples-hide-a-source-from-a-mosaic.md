# A bright point hid a faint subtracted source from a mosaic's check

Script: `ripples-hide-a-source-from-a-mosaic`. State: open.

Found by: an independent review of [the fix for such ripples](mosaic-takes-ripples-for-a-source.md).

**How it showed.** One run subtracted a source of 0.1 Jy in the overlap, and one of 10 Jy that lay 14 pixels away, between pixels and outside the overlap. The other run subtracted neither. The mosaic should have been refused, and was accepted.

**Cause.** A model counts as showing only where it passes 1% of the absolute flux nearby, which includes the bright point's ripples.

**Fix.** None has been tried.

**Test.** `tests/mosaics/test_points.py::test_a_bright_points_ripples_hide_no_faint_source_in_the_overlap` is expected to fail.
