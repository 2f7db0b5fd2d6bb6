# `--parang` turned a field twice if CASA had since calibrated another

Script: `another-fields-applycal-lets-parang-turn-twice`. State: partly fixed.

Found by: an independent review of commit 54157aa3.

**How it showed.** HISTORY had `applycal` with `parang=True` for field 0, and then without it for field 1. `--parang` on field 0 was accepted, and gave a Q of 0.39 for 1. The history was written for the test, and CASA was not run.

**Cause.** [The check](polarisation-keeps-the-old-north.md) took every task to have written every row.

**Fix.** A task turns the fields that it selected, and clears only those that it selected whole. Fields are known by name, or by numbers that are traced back through each `split`.
A selection that cannot be traced, as when numbers precede a `split` by name, turns all the fields and clears none.

**Review.** An independent review ran CASA 6.7.0, and found two regressions in the first fix, which did not trace numbers. `cvel` and `partition` hid a turning, and a target that had been split from its turned calibrator was refused.
It also found that `applymode='flagonly'` cleared a turning, although it writes no data. The second fix then let an unknown selection clear every field, to avoid refusals, and reversed the case of the test that forbade it. The same review showed that this brought the bug back.
All of those are mended, and are cases of the test.

**Not covered.** `partition` renumbers fields and writes nothing in HISTORY. That shows only if a task names a number that the set no longer has. Otherwise it can exchange a turned field with one that is not.

**A set cannot decide that.** With CASA 6.7.0, we turned field 1 of three and then took fields 1 and 2 by `partition(createmms=False)`. We also did the same in the other order, which turns the other field.
After a `split` of each, every column of every table was the same in the two, apart from the visibilities and the times in HISTORY. So any rule is wrong for one of them, or refuses sound fields.
Before the `split`, they also differed in the name of the corrected column's storage manager. That says which task made the column, and not which wrote it last, so we did not use it. A joined set's HISTORY also names one of its parts if `applycal` came later, which could decide some of those sets, and was not tried.
Selecting fields by name avoids the doubt. The expected failure is `test_a_field_stays_turned_after_a_renumbering_that_left_no_record`.

**Test.** `tests/polarisation/test_odd_tables.py::test_a_task_of_casa_turns_and_clears_only_the_fields_that_it_selected`

**Cost.** A field that was turned, and was then calibrated again one window or scan at a time, still counts as turned. So does a target that was split off by name, if its calibrator had been turned by number. `--parang` is refused for both: select the fields in one way throughout, and split again.
