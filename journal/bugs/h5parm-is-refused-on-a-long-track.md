# Skyfacet's own H5parm was refused on a track of 13 hours

State: fixed.

Found by: an independent review of the fixes that followed commit 61a1122a.

**How it showed.** Gains from just before an unbroken track of 13 hours were refused as those of another day. 61a1122a had applied them.

**Cause.** [The next night](h5parm-reaches-the-next-night.md) was told only by its distance from the solutions, which the end of a long track has too.

**Fix.** A night ends at a pause of over six hours, as it does for cubes. Our own solutions reach a day within their night, and 12 hours otherwise. An ingest and an export both judge that by the times of the field.

**Test.** `tests/formats/test_applying.py::test_our_own_gains_of_a_calibrator_reach_a_long_track_but_not_across_a_day`

**Cost.** The file's times are read once more, if any is 12 to 24 hours from the solutions. Each file is judged alone, so a late part of a track that is in a file of its own is still refused.
