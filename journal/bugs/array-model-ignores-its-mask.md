# An array given as a model lost its mask and failed on its unit

State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `Model.from_array` predicted the values under a mask, and raised a bare `TypeError` for a quantity.

**Cause.** Both were taken for plain arrays.

**Fix.** Masked pixels have no sky. A unit is converted to Jy/pixel, or is refused.

**Test.** `tests/formats/test_fits.py::test_an_array_is_a_model_by_its_unit_and_its_mask`

**Cost.** None.
