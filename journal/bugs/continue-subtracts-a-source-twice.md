# `--continue` subtracted a source that the gains subtract too

Script: `continue-subtracts-a-source-twice`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** A self-calibration's gains subtracted a source outside its image, and a wider clean went on from a model that had it too. With `--height`, `--mask` or `--no-negative`, the residual was 14 to 23 times the thermal noise.

**Cause.** Only the model of `--subtract` was checked for such sources.

**Fix.** That of `--continue` is checked too.

**Review.** The first fix still accepted a clean with none of those options, which can take the source out again. An independent review showed that a shallow one does not.

**Test.** `tests/coordinator/test_directions.py::test_nor_by_a_model_to_go_on_from`

**Cost.** A deep clean that would have taken the source out again is refused too. Take it out of the model, or go on from a run that had these gains.
