# Interference could give a faint direction a gain of exp(25)

Scripts: none. State: fixed.

Found by: the project's trials of self-calibration.

**How it showed.** On `dishes` with seed 404, the image of the outliers alone had a peak of 3.2 Jy, which was more than any source. One antenna's gain towards a faint source outside the image had become enormous, and in the next pass one in every dump had. The samples that they spoilt were rejected as outliers, which hid it.

**Cause.** A faint direction's steps are too noisy to be turned into logarithms, and are used as they are. A step of 25, which asks for a gain of 26, was added to the logarithm.

**Fix.** `_no_more_than_asked` limits a large change of a direction's log amplitude to the logarithm of what was asked.

**Test.** `tests/science/test_no_harm.py::test_interference_cannot_give_a_faint_direction_a_wild_gain`

**Cost.** None.
