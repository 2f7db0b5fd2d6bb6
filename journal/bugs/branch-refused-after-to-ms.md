# A branch was refused after its parent's export

Scripts: `branch-refused-after-to-ms`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** After `selfcal obs.ms --to-ms obs.ms`, `selfcal obs.ms --from RUN` ingested the same samples under a new name, and was then refused because that was not its parent's observation.

**Cause.** A file's observation is named by the times of the columns that are read, and an export replaces the flags and weights.

**Fix.** A branch that is given files first tries its parent's observation. If the files' times have changed, it compares every chunk, as a repeated ingest does, and takes that observation only if all are the same.

**Test.** `tests/cli/test_names.py::test_a_branch_takes_its_parents_observation_for_a_set_that_still_has_its_samples`

**Cost.** Such a branch reads the files once more if they prove to have changed.

**What is left.** Any other job still ingests an exported set anew, which is safe but stores a copy. So does a branch from another user's run, which is then refused: name the observation.
