# In a rolling upgrade, a node dropped an option, and the run completed with a wrong image

Scripts: `upgrade/rolling-upgrade-drops-parang`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A run with `--parang` that an earlier build of format 4 led, or merely paused, completed with no warning and an error of 3.1.

**Cause.** Records gained a field while the format kept its number, and a node drops the fields that it does not know. Likewise, a run was replayed under another build's thresholds, and a frozen node of an earlier format could wake and rewrite a run.

**Fix.** The format is now 5, which shuts out every build of format 4. A test lists each field of the format, and fails if one changes while the number does not. A run records the rules that it began with, and begins again under others.
A woken node's commands fail. [Format 5](../format-5.md) has the design.

The script needs a node of format 4 and one of this version to serve together. That is now refused, so it ends by saying that it could not set its case up. An independent review found that honest, and the bug gone.

**Test.** `tests/state/test_format.py`, `test_earlier_nodes.py`, `test_beginning_again.py`, and `test_earlier_homes.py::test_every_kind_of_run_under_way_completes_as_a_new_one_would_despite_a_fault`.

**Cost.** A site must stop all its nodes for this upgrade. Unfinished cleans, solves, self-calibrations, cubes, dynamic spectra and mosaics begin again. Each commit of the API compares one more key.
