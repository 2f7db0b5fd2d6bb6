# A DS9 region whose label was a number ended in a traceback

Scripts: `numbered-regions-crash`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `solve --regions` and `selfcal --regions` raised a `TypeError` for a region with `text={1}`.

**Cause.** The library turns such a label into a number, which was used as a name.

**Fix.** The label is turned back into text. The library has by then made `3.10` into `3.1`, and names that are then alike get a suffix, as others do.

**Test.** `tests/formats/test_regions.py::test_a_label_may_be_a_number`

**Cost.** None.
