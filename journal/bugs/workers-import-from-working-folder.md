# A file in the working folder ran as the owner in every worker

Scripts: `security/workers-import-from-working-folder`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A planted `xxhash.py` ran in all four workers of `skyfacet invert`, with Ray's token.

**Cause.** `ray.init` puts its caller's working folder first on every worker's path. Spawned sending processes and a site's
launchers were started without `-P`.

**Fix.** The coordinator attaches to Ray from `/`, which only root can write on any machine. Sending processes start with
`PYTHONSAFEPATH`, and launchers by `python_module`, like every other process.

**Test.** `tests/node/test_local_strangers.py::test_no_process_imports_from_the_working_folder`

**Cost.** None.

**Review.** An independent review read every place that starts a process or unpickles. It found that `weed shell` and `weed fix` read `security.toml` from the working folder. They now start in `/` (`test_seaweeds_shell_takes_no_settings_from_the_working_folder`).
