# After the catalog and the store were both restored, a run waited for ever

Scripts: `restored-store-hides-the-restore`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** A backup was made during a self-calibration, as the runbook said. The store's marks were copied first, and the run's folder much later. After the restore, the run waited for an image that it had itself deleted meanwhile, and gave no warning.

**Cause.** [A restore](restored-run-waits-for-ever.md) was noticed only if the store's marks were ahead of the catalog's. Those of a store that is restored too are not.

**Fix.** The two commands that know of a restore now tell the runs: `site restore`, and `scrub --trust-store`. The runbook asks for the second after every restore of a store. It used to ask only if the nodes refused the store.
Without a command, copies that agree look like a crash after which an object was lost, and then the run is right to wait.

The script put SQLite's file and the folder back by the old runbook, with neither command. It now follows the new one, and checks what it did before.

**Test.** `tests/site/test_backup.py::test_a_restore_tells_the_runs_whatever_has_become_of_the_store` and `tests/state/test_lost_progress.py::test_a_run_gives_up_its_own_lost_objects_once_a_restored_store_is_trusted`

**Cost.** Restoring a store takes one more command.
