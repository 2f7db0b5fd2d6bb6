# Flagged channels and one outlying antenna failed an accepted run

Scripts: `accuracy/flagged-sub-band-fails-the-run`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `invert --channels-out 16` failed with "the chunks lie outside the footprints that the plan was made from".

**Cause.** The planner left out the rows that had no weight in the selected channels. The gridders skip only rows whose stored bit
`weighted` is 0, and that bit is of the whole row. A chunk that the plan cuts into ranges of channels had the same fault.

**Fix.** Both now follow one rule, which `transform.rows.wild_rows` states. The planner goes by the bit, and by the weights only
for a row whose w is over 100 times the grid's largest u. A gridder skips such a row if it lies beyond the plan, and checks that
it has no weight.

**Test.** `tests/planning/test_strays.py::test_a_row_with_no_weight_may_have_any_w`

**Cost.** A sub-band's plan also provides for rows that have weight only in other channels.
