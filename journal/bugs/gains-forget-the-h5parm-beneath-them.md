# Gains were applied without the H5parm beneath them

State: fixed, by a refusal. Found by: an independent tester.

**How it showed.** After `selfcal night.ms --gains first.h5`, an `invert night.ms --gains RUN` applied only the remainder of the gains. Its residual was 26 times the run's own, with no warning.

**Cause.** Nothing compared how the two observations had been ingested.

**Fix.** [Every use of gains](../what-gains-state.md) compares the H5parms of the job's data with those of the run's, by their digests and the tables that were taken. The refusal names the run's observation.
The service cannot apply the file itself, since only the sender had it. Once that observation has been deleted, only the files' names can be compared.

**Test.** `test_gains_need_the_h5parm_that_was_beneath_them`, in `tests/test_deep_fields.py`.

**Cost.** Data that another program has corrected by the same H5parm are refused too. Ingest the original with `--gains`.
