# Restoring with a very wide beam took memory that no plan counted

Scripts: `wide-beam-kills-the-facet-worker`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** With facet workers of 800 MB, a clean of 2,048 pixels with a beam of 525 made all its passes, and then failed in the step `image`. Its facet worker was killed for memory three times.

**Cause.** [The far wings](wide-beam-is-cut-off.md) were convolved in blocks of up to 1,024 pixels, whatever the size of a box. Each facet did that on its own thread, so up to eight did it at once, whatever the plan allowed.

**Fix.** [Another fix](catalogue-lacks-far-wings.md) moved that work into the threads that the plan counts, after which the script passed. But a box of 640 pixels still took 104 MB, where 33 MB are planned. A block now has half the side of its box, so no FFT is larger than the box. The script's step `image` peaks at 307 MB in place of 396, against 286 with a narrow beam.

**Test.** `tests/science/test_restoring.py::test_a_wide_beams_wings_are_added_in_the_memory_that_is_planned_for_a_box`

**Cost.** With a beam of over 85 pixels, the model is read in more and smaller pieces. The script's run was no slower. With six sub-bands and a very wide beam, an independent tester of the fixes timed the step `image` at 52 s, against 13 s at 107ac8a, on a busy machine (`wide-beam-restores-slowly-with-sub-bands`).
