# A jet's own sidelobes keep the automatic mask shut

State: open. Found by: an independent review, as a lead.

**How it shows.** With `--auto-mask 5`, three of 24 cleans of a jet of 14 Jy on ten antennas ended with 0, 0 and 2.0 Jy in the model, and no warning. All three had an east-west array and 4 or 12 dumps. 61a1122a gives the very same.

**Cause.** The mask opens at five times the residual's own noise, as the manual says. Here that noise is the jet's sidelobes, and its peak is only 3.3 to 4.7 times those.

**Tried in vain.** We opened the mask at 0.8 of the peak whenever the noise was over ten times the thermal noise. The three models then had 10.1, 1.0 and 4.1 Jy, and were still 70 to 230 sigmas wrong.
Data with errors of gain look the same to that rule. Three of four such cleans took 13 reads for 5, and two of the four had worse fluxes by a fifth or more.

**Test.** The expected failure is `tests/science/test_convergence.py::test_a_jets_own_sidelobes_let_the_automatic_mask_open_a_little`.
