# `delete --older-than` took a run whose gains or model a kept run had used

Scripts: none, since an independent review found it. State: fixed.

Found by: an independent review.

**How it showed.** An old solve was chosen for deletion, although a recent run needs its gains to export corrected data.

**Cause.** Only uploaded models were kept for the runs that named them, and not other runs.

**Fix.** A run is kept while a kept run names it, and so in turn is all that it used.

**Test.** `tests/cli/test_wrong_clocks.py::test_an_old_run_stays_while_a_run_that_used_its_results_does`

**Cost.** Such runs, and their observations, keep their room for longer. They can still be deleted by name.
