# A night on the wrong scale keeps it, if its sources have halos that the field resolves out

State: open. 6f4d27a4 gives the same fluxes. Found by: an independent tester.

**How it showed.** A field was imaged with `--min-uv`, and a self-calibrated night that was 1.2 times too bright was added. Each point had a halo with 0.3 of its flux. The deep image had 1.10 of the true fluxes, and was called good. Without halos it has 0.996.

**Cause,** by reading. [A night is rescaled only if its ratio holds under a wider beam](a-night-that-sees-halos-is-dimmed.md). Where it does not, "cannot tell" is taken for "the scales agree".

**Not yet tried.** Comparing the two runs only on the baselines that both have.

**Test.** The case `both` of `test_a_field_without_short_baselines_rescales_a_night_only_by_its_points`, in `tests/uses/test_nights.py`, is expected to fail.
