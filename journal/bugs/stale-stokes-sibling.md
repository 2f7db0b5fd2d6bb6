# A run took Stokes I from new data and Stokes Q from deleted data

Scripts: `state/stale-stokes-sibling`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `obs` was deleted and ingested again from other files by several senders. `invert obs --stokes IQ`
used the old `obs.Q`.

**Cause.** All observations of several senders have one fingerprint, and only that was compared.

**Fix.** The senders' own fingerprints are compared too. A run's provenance has a digest of them.

**Test.** `tests/cli/test_names.py::test_stokes_q_of_several_senders_is_not_taken_for_that_of_later_data`

**Cost.** An ingest's progress gives each sender's fingerprint.
