# A bright point hid a faint subtracted source from a mosaic's check

Script: `ripples-hide-a-source-from-a-mosaic`. State: partly fixed.

Found by: an independent review of [the fix for such ripples](mosaic-takes-ripples-for-a-source.md).

**How it showed.** One run subtracted a source of 0.1 Jy in the overlap, and one of 10 Jy that lay 14 pixels away, between pixels and outside the overlap. The other run subtracted neither. The mosaic should have been refused, and was accepted.

**Cause.** A model counts as showing only where it passes 1% of the absolute flux nearby, which includes the bright point's ripples.

**Tried in vain.** We also counted every peak of the smoothed model that passed 1e-5 of its surroundings. On 149 random pairs of drawn points, that found the ten faint ones that are missed now.
But it took four lone points' ripples for sources, which would refuse sound mosaics. A limit that is higher beside the bright point still did so for five of 298. Neither passed the test below.
A third attempt smoothed without cutting the Gaussian short, which had let some ripples through, and lowered the 1%. Among 200 random drawings and beams, that limit misses 95 faint neighbours. At 0.3% it missed 46 and failed the test below. At 0.1% it missed 23 and passed, but took two lone points' ripples for sources, and at 0.01% fourteen.
A narrow beam does show some of a drawing's ripples, so no limit tells them from a source. The 1% stays, for its margin against refusing sound mosaics.

**Fix.** [A drawn list states](settings-reuse-a-drawn-list.md) its sources' places, as a summed one does, and the check reads those as well as the pixels. A list of over 256 states the 256 that their neighbours outshine most.

**Test.** `tests/mosaics/test_points.py::test_a_bright_points_ripples_hide_no_faint_source_in_the_overlap`, and `tests/formats/test_source_lists.py::test_a_long_lists_drawing_states_the_sources_that_others_outshine`.

**Not covered.** A FITS file, a run's model and an earlier release's drawing have only pixels. A source there is still missed if it has under 1% of the flux within about three beams.
The expected failure is `test_nor_do_they_in_a_model_that_has_only_pixels`, in `tests/mosaics/test_points.py`.
