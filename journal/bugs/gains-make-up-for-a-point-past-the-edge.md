# Gains make up for a bright point just past the last pixel

State: open. Found by: `python -m benchmarks.no_harm 861029 861030`.

**How it shows.** The image's error is 1.66 sigmas, where cleaning alone gives 1.23.

**Cause.** A model can only extrapolate to such a point, and the gains' amplitudes make up for its excess. [The known misses](../known-misses.md#a-point-just-beyond-the-last-pixel) has five things that were tried.

**A lead.** Call a point outside if it is past the last pixel by more than its place is uncertain, which depends on its flux and on the errors of phase.

The expected failure is `test_gains_do_not_make_up_for_a_point_just_beyond_the_last_pixel`.
