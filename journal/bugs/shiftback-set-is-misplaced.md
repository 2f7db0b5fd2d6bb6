# The sky of a set from `chgcentre -shiftback` was misplaced

Scripts: `shiftback-set-is-misplaced`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** The image of such a set was 233 arcseconds out of place, with no warning.

**Cause.** That program shifts the phases within the tangent plane, and records it only in the keywords `WSCLEAN_DL` and `WSCLEAN_DM` of `FIELD`, which were not read.

**Fix.** A set is refused if either keyword is not 0, as WSClean 3 refuses it. That holds for an export to it too.

**Test.** `tests/formats/test_fields.py::test_phases_that_chgcentre_shifted_back_are_refused`

**Cost.** Such a set must be given to chgcentre again.

**What is left.** An observation that was ingested from one before, or a conversion that has dropped the keywords, has no record of the shift.
