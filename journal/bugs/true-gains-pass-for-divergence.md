# True gains of 70 degrees passed for divergence

State: fixed. Found by: an independent tester.

**How it showed.** With 300 to 520 antennas and phases of 70 degrees or more, a run found the true gains, said that the noise had risen four times, dropped its sample, and made seven more reads of all the data. Some runs then ended without gains, and with a quarter of their fluxes.

**Cause.** The quietest round was the first, whose sky and sidelobes the errors had dimmed. True gains bring both back, and a round takes sidelobes for noise.

**Fix.** Each round's noise is put on the first round's flux scale, by [the dimming that its gains have undone](../dimming.md). That is measured by its brightest source, and counts only as far as the phases predict it. So a peak that grows without such phases excuses nothing.

**Test.** `test_gains_of_70_degrees_do_not_pass_for_divergence` and `test_noise_may_rise_as_far_as_the_gains_have_brightened_the_sky`, in `tests/science/test_large_arrays.py`.

**Cost.** None.
