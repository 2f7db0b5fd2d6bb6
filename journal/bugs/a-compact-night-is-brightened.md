# A sound night from a more compact array is brightened as it joins a field

State: open. 6f4d27a4 does this rightly, so it must be mended before a release.

Found by: an independent review of [the fix for a night's scale](a-night-moves-the-deep-flux-scale.md).

**How it shows.** A night's array was 2.5 times smaller than the field's, and it was self-calibrated on pixels that suited it. `--add-to` warned falsely that its fluxes were 0.82 to 0.88 of the field's, and rescaled it. The deep fluxes were then 7 to 11% too high.

**Cause.** `_peaks_at` in `admission/workflows/field_scale.py` restores both models with the field's beam. A point between coarse pixels lies on several of them, so its peak under that narrow beam is low, for every source alike.

**What is wanted.** Both should be restored with the wider beam, from components within the same angle. That has not been tried. Going back to comparing models would bring back a commoner error, in every field that was not cleaned deeply.

**Test.** `tests/uses/test_nights.py::test_a_night_of_a_lower_resolution_keeps_its_scale` is expected to fail.
