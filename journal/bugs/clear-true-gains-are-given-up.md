# Self-calibration gave up true gains beside a far source

Scripts: `clear-true-gains-are-given-up`, `allowance-for-dimming-keeps-a-worse-image`. State: fixed.

Found by: an independent tester of the fixes.

**How it showed.** After e2d7d7e, two steady skies with 40 degrees of error ended without gains, with fluxes 31% and 39% off. With the gains they were 3% off. No release had the bug.

**Cause.** [That change](lower-residual-worse-image.md#a-fair-comparison) compares even clear gains with cleaning alone, if the residual stays above the noise. A far source's sidelobes ruled both residuals, and the errors of phase had dimmed them in the one without gains, so that it seemed as good.

**Fix.** For just the runs that used to be excused from the comparison, the residual without gains is first divided by the square root of the coherence of the phases. Both cases keep their gains again, and the 16 seeds that e2d7d7e mended still come to no harm. The trial of 300 seeds was not repeated.

**Test.** `tests/science/test_no_harm.py::test_clear_gains_are_kept_though_a_far_source_rules_the_residual`

**Cost.** None.

**A changed test.** `test_clear_errors_excuse_no_comparison_while_the_residual_is_above_the_noise` now gives its two residuals as the errors would have dimmed them, since that is the rule.

**Beside it.** The same tester saw a run under `--max-reads` give up true gains beside a line, as 107ac8a does too (`read-limit-gives-up-gains-beside-a-line`). Its image is that of cleaning alone, and it says so, so no promise is broken. Without the limit it keeps them.

**Review.** The whole coherence was allowed for at first. A second tester of the fixes found that this kept a worse image in 4 of about 350 cases with large errors. The square root was chosen with those four and the two above in view, and has had no trial on new seeds.
`test_the_dimming_by_clear_errors_excuses_no_far_higher_residual` has one of the four.
