# `--parang` turned a field twice if CASA had since calibrated another

Script: `another-fields-applycal-lets-parang-turn-twice`. State: fixed.

Found by: an independent review of commit 54157aa3.

**How it showed.** HISTORY had `applycal` with `parang=True` for field 0, and then without it for field 1. `--parang` on field 0 was accepted, and gave a Q of 0.39 for 1. The history was written for the test, and CASA was not run.

**Cause.** [The check](polarisation-keeps-the-old-north.md) took every task to have written every row.

**Fix.** A task turns the fields that it may have selected, and clears only those that it surely selected whole. Fields are known by name, or by number unless a later task may have renumbered them.

**Test.** `tests/polarisation/test_odd_tables.py::test_a_task_of_casa_turns_and_clears_only_the_fields_that_it_selected`

**Cost.** A field that was turned, and was then calibrated again one window or scan at a time, still counts as turned. `--parang` is refused for it until one `applycal` or `clearcal` has covered the field.
