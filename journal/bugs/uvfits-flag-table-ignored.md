# Samples that a UVFITS file's FG table flagged were imaged

Scripts: `files/uvfits-flag-table-ignored`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** An antenna that was flagged in AIPS was imaged, with no word.

**Cause.** The table was never looked for.

**Fix.** A file whose FG table has rows is refused.

**Test.** `tests/formats/test_uvfits.py::test_a_table_of_flags_is_refused_unless_it_is_empty`

**Cost.** The flags must first be applied in AIPS.

**Review.** An independent review read the check, which covers every version of the table, and found nothing to change.
