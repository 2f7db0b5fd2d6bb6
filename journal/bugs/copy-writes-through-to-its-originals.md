# The copy of a joined set wrote its weights into the originals

Scripts: `f6_copy_forwards`, `f6b_copy_two_fields`. State: fixed.

Found by: an independent review of commit 81e25314.

**How it showed.** python-casacore's `msconcat` joined two sets in frequency, and `--copy-to` copied the result. The scaled `WEIGHT` and `SIGMA` went into the original sets, and nothing kept the old ones.
The copy did not open without them. With two fields, it also had the coordinates of other rows.

**Cause.** Such a set forwards its columns to the parts. Even casacore's deep copy by value keeps a virtual column virtual, so the copy forwarded them too.

**Fix.** If any copied column is not in plain storage, the copy stores them all itself. Naming only the virtual ones was tried, and crashes casacore.

**Test.** `tests/formats/test_ms_corrected_copy.py::test_the_copy_of_a_joined_set_stands_alone_and_leaves_its_parts_unchanged`

**What users must do.** After such an export, restore the parts' `WEIGHT` and `SIGMA` from their source, and copy again. Their data, flags and `WEIGHT_SPECTRUM` were not changed.
