# The copy of a multi-MS said that it had parts

Script: `f4_copy_of_mms`. State: fixed.

Found by: an independent review of commit 81e25314, with CASA 6.7.

**How it showed.** `--copy-to` copied the output of `partition`. On that copy `flagdata`, `applycal` and `split` did nothing, and raised nothing.

**Cause.** The copy is one table, but its `table.info` still said `SubType = CONCATENATED`. So CASA worked on each of its parts, and found none.

**Fix.** The copy of such a set has no subtype, and no list of parts. For a copy that was made before, delete the word `CONCATENATED` from that file.

**Test.** `tests/formats/test_ms_corrected_copy.py::test_the_copy_of_a_joined_set_does_not_say_that_it_has_parts`
