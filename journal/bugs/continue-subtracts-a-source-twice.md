# `--continue` subtracted a source that the gains subtract too

Script: `continue-subtracts-a-source-twice`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** A self-calibration's gains subtracted a source outside its image, and a wider clean went on from a model that had it too. With `--height`, `--mask` or `--no-negative`, the residual was 14 to 23 times the thermal noise.

**Cause.** Only the model of `--subtract` was checked for such sources.

**Fix.** That of `--continue` is checked too, wherever cleaning may be kept from taking the source out again. A free clean does take it out, and is still accepted.

**Test.** `tests/coordinator/test_directions.py::test_nor_by_a_model_to_go_on_from_unless_cleaning_can_take_it_out`

**Cost.** Such a model is refused with any mask, even one that is open at the source.
