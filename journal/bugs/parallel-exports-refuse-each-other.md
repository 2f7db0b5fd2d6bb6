# Exports to sets that lay near each other could refuse each other

Scripts: none. State: fixed.

Found by: a run of the project's tests in parallel.

**How it showed.** An export was once refused with "is open in another process", although no program was using the set.

**Cause.** Each export reads the start of `table.dat` of the tables nearby, to look for a joined set. Another export took any open file of its set for a program that uses it. That this caused the one failure is inferred, but a process that holds the file gives the same refusal.

**Fix.** An open `table.dat` no longer counts. casacore reads that file once, and keeps the lock and the data files open, which still count.

**Test.** `tests/formats/test_ms_swap.py::test_a_set_is_not_in_use_while_an_export_nearby_looks_at_it`.

**Cost.** None.
