# Wild coordinates in flagged rows stopped the imaging

Scripts: `accuracy/wild-flagged-rows`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** One flagged u of 1e20 m had a set refused. A flagged w of 1e11 m had a clean refused, and any invert if 2,200
chunks had one. With every bit `weighted` set, the accepted run failed.

**Cause.** Ingest took absurd coordinates for wrong units even in flagged rows. The planner kept flagged rows in every pass that
subtracts, and read at most 1,024 suspect chunks. The last case is that of [the flagged
sub-band](flagged-sub-band-fails-the-run.md).

**Fix.** A file's rows with absurd coordinates are treated as those with no finite ones: left out if they are flagged, and refused
if not. Only a predict plans for flagged rows. Every chunk with a wild w is read.

**Test.** `tests/planning/test_strays.py`, all of it.

**Cost.** Planning reads the coordinates of each chunk that has a wild row. Over HTTP, a chunk with a UVW beyond 1e12 is still
refused, in one sentence.

**Review.** An independent review ran the fuzzer on new seeds. One failed a run whose weighted row was wild and in the plan's last slab, which has since
been fixed. A wild row with no weight also failed a very narrow field, where its w was within the plan and its u and v were not. A
gridder now tests all three axes, as its survey does (`test_a_row_with_no_weight_may_have_any_w_in_a_narrow_field`).
