# The catalogue merged separate faint points into one row in empty sky

Script: `catalogue-merges-faint-pairs`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** Of 16 pairs of 20-sigma points that lay 2.5 beams apart, 15 were listed as one source. The row had both fluxes, lay in the gap, and was not marked `blended`.

**Cause.** Their components made one island. Profiles are fitted, and cores are told apart, only above 50 sigmas, and neither point stood out while the other lay on its ring. Cores were also sought only among positive pixels.

**Fix.** Whatever is still one source is last split at its valleys. A peak is apart if every path to a higher one dips to about half its height, and by 5 sigmas. Components at a border are shared smoothly, so that a bright point's ripples still cancel. Cores may have either sign.
The script lists all 32 points. Sixteen Gaussians of 6 to 60 sigmas and up to six beams, cleaned with and without `--multiscale`, had as many rows as before.

**Test.** `tests/science/test_restoring.py::test_faint_points_with_a_valley_between_them_are_listed_apart`

**Cost.** A shapeless source with such valleys now has several rows, which are marked `blended`. `island_flux` has their total. A stored catalogue does not change: clean again.
