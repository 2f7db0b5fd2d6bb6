# With few channels, the gains jumped to aliases of their delays, and lost the sky

State: fixed. Found by: [the ladder of large arrays](../dimming.md#the-ladder-of-large-arrays), on one sky of 40.

**How it showed.** With 333 antennas, four channels, phases of 80 degrees, a brightest source of 103 sigmas and `--max-reads 8`, the image had 5% of the fluxes. The run was doubtful.

**Cause.** Once over 3% of the gains seem to have a large delay, all take the best of the search's trial delays. Four channels give each delay aliases of the same height, so the trials' spacing chose among them, and three quarters of the gains took one.
The search puts each channel in the middle of its bin, so its aliases are not those of the true frequencies.

**Fix.** The search favours smaller delays, by 0.3% for each radian. That decides between aliases, and moves a true peak by a hundredth of a radian. The sky now has 105% of its fluxes.

**Test.** `test_the_gains_of_four_channels_do_not_jump_to_aliases_of_their_delays`, in `tests/science/test_large_arrays.py`.

**Cost.** None.
