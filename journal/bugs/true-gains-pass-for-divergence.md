# True gains of 70 degrees passed for divergence

State: fixed. Found by: an independent tester.

**How it showed.** With 300 to 520 antennas and phases of 70 degrees or more, a run found the true gains, said that the noise had risen four times, dropped its sample, and made seven more reads of all the data. Some runs then ended without gains, and with a quarter of their fluxes.

**Cause.** The quietest round was the first, whose sky and sidelobes the errors had dimmed. True gains bring both back, and a round takes sidelobes for noise.

**Fix.** A rise of the noise is no divergence if it is under 1.5 times [the brightening that the gains have brought](../dimming.md). That is measured by the brightest source, and counts only as far as the phases predict it. So a peak that grows without such phases excuses nothing.

**Tried in vain.** Dividing every rise by the brightening multiplied the two allowances. It hid the true divergence of seed 907248, on seven antennas, which then lost its gains.

**Test.** `test_gains_of_70_degrees_do_not_pass_for_divergence` and `test_noise_may_rise_as_far_as_the_gains_have_brightened_the_sky`, in `tests/science/test_large_arrays.py`.

**Cost.** None.
