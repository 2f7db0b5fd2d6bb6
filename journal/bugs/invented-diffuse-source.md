# Multiscale cleaning took the cut sidelobes of points for a diffuse source

Scripts: `science/invented-diffuse-source`. State: partly fixed.

**How it showed.** Nine antennas saw four points of 3.5 Jy in all. The model had 6.3 Jy, and a halo of 2 Jy was the brightest row of the catalogue.

**Cause.** The diagnosis blamed `_MIN_RESPONSE`, but the array saw that Gaussian at 28% of the ideal, and another array invented one that it saw at 48%. The edges of the box and of the PSF cut a bright point's sidelobes, which puts power where no baseline lies. A wide Gaussian's matched filter magnified that to 8% of the point's flux. The data cannot see such a component, so no later round removed it.

**Fix.** `JoinedPsf` measures, for each scale, how high the cut sidelobes of a point stand. A Gaussian is cleaned only where it is above what the round's brightest point can give. The two models now have 3.50 Jy. On data with slow errors and under ten antennas, the clean without gains still fits a faint halo to those errors, which stays in the model.

**Test.** `tests/science/test_no_harm.py::test_sidelobes_are_not_taken_for_diffuse_emission`, and as an expected failure `test_slow_errors_on_few_antennas_leave_no_halo_in_the_model`

**Cost.** Faint diffuse emission beside a bright point may enter the model one round later.
