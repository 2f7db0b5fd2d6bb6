# A flagged NaN in a new set spread through CASA

Scripts: `files/flagged-nan-leaks-through-casa`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** 1% of a new set's samples were flagged and NaN. After CASA's `uvcontsub`, 10% were NaN and not flagged.

**Cause.** CASA multiplies a flagged sample by a weight of 0. The first trial of the export had met only tasks that skip such samples.

**Fix.** A new set has 0, and a flag, wherever a value is not finite, whether the export or the original made it so. Weights that are not finite become 0 too.

**Test.** `tests/formats/test_ms_corrected_copy.py::test_the_copy_has_the_corrected_fields_alone`. CASA itself was not run again.

**Cost.** None. `--write-flags` still leaves NaN in the user's own set. Its flags can be restored, and zeros would then be imaged in silence by every program. The guide sends CASA's spectral tasks to `--copy-to`.
