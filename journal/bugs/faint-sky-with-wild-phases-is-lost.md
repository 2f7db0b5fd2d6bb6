# A faint sky with wild phases can be lost under a limit on reads

State: open. Found by: [the ladder of large arrays](../dimming.md#the-ladder-of-large-arrays), on one sky of 40.

**How it shows.** With 333 antennas, four channels, phases of 80 degrees, a brightest source of 103 sigmas and `--max-reads 8`, the image has 5% of the fluxes. Cleaning alone has about 16%. The run is doubtful.

**Cause.** Not proved. The gains were converging, at 4 sigmas each, when one solve changed them by 6.6 radians across the band. Only the search for delays makes such a step, and four channels cannot tell its delays from their aliases.
The gains had been judged on the sample, so nothing went back to better ones. No cure has been tried.

**Test.** `test_a_faint_sky_with_wild_phases_keeps_its_fluxes_under_a_limit`, in `tests/science/test_large_arrays.py`, which is expected to fail.
