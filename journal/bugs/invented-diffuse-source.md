# Multiscale cleaning took the cut sidelobes of points for a diffuse source

Scripts: `science/invented-diffuse-source`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Nine antennas saw four points of 3.5 Jy in all. The model had 6.3 Jy, and a halo of 2 Jy was the brightest row of the catalogue.

**Cause.** The diagnosis blamed `_MIN_RESPONSE`, but the array saw that Gaussian at 28% of the ideal, and another array invented one that it saw at 48%. The edges of the box and of the PSF cut a bright point's sidelobes, which puts power where no baseline lies. A wide Gaussian's matched filter magnified that to 8% of the point's flux. The data cannot see such a component, so no later round removed it.

**Fix.** `JoinedPsf` measures, for each scale, how high the cut sidelobes of a point stand. A Gaussian is cleaned only where it is above what the round's brightest point can give. The two models now have 3.50 Jy.

On data with slow errors and few antennas, the clean without gains also fitted a halo to those errors, and the cycles went on from that model. They still do, since gains that are solved against a shallow model end up worse. But the final clean now begins again from the dirty image of the corrected data (`drop_doubtful_model`). At first data with a line, a flare or much interference were excepted, but [they no longer are](lower-residual-worse-image.md#a-fair-comparison). In 13 cases of 7 to 9 antennas the models have 3.40 to 3.56 Jy, where they had 3.38 to 3.86.

**Test.** `tests/science/test_no_harm.py::test_sidelobes_are_not_taken_for_diffuse_emission`, `test_slow_errors_on_few_antennas_leave_no_halo_in_the_model`

**Cost.** Faint diffuse emission beside a bright point may enter the model one round later. A run with slight errors reads the data about four more times.

**Review.** An independent review found that beginning again [could pass for good gains](more-rounds-pass-for-gains.md). The rule that lets new gains raise the peak had no bound, so a round that diverged in one corner could pass if the median noise fell. Twice the first round's peak is now the bound (`tests/workflows/test_comparison.py::test_new_gains_excuse_a_higher_peak_only_in_a_quieter_residual`).

Five runs each of `30df955` and `079fca2` were replayed by this code from every one of their steps. Each either went on with the same steps, or was refused with a sentence that says to submit it again, as the runbook allows. One with more steps than this code would take now gets that sentence too. Four runs with `--max-reads` that clean without gains, and one that does not, showed no breach of the guide: the limit holds only for thinned data, and the thinned one read as much as with `079fca2`.
