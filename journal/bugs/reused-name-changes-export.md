# A run's export used whatever data now had its observation's name

Scripts: `state/reused-name-changes-export`, `security/export-uses-the-names-new-owner`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** After an observation was deleted and its name used again, `export` corrected the old image for the
new dishes, and `--to-ms` wrote to the new data's set.

**Cause.** A run's status had only the names of its observations, and the client looked those up.

**Fix.** The status lists each observation with its id, pointing and dish, and the beam comes from those. Exports read
through `Api.pinned`, which sends the id with every request. The same owner's new ingest with the same fingerprint is
accepted too. A run that was stored without its dishes gets them from its observation, by id, and has no default beam
once that has gone.

**Test.** `tests/cli/test_names.py::test_a_run_keeps_its_observation_when_the_name_is_used_again`

**Cost.** The status has the new field `observations`, the run's record has `dishes`, and three routes take an optional
`id`.
