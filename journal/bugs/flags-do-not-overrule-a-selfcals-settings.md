# Flags did not overrule the cycles in a settings file

Scripts: `flags-do-not-overrule-a-selfcals-settings`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `selfcal --settings s.toml --seconds 300s --min-snr 9 --no-multiscale`, with the file that `skyfacet settings` had printed, ran its cycles as the file said.
One `--cycle` beside the file discarded all that the file said of every cycle.

**Cause.** The file lists every setting of every cycle under `cycle`, and those texts were applied after the shared options, wherever each came from.

**Fix.** The file's cycles are applied first, then the shared options that were given as flags, and then any `--cycle` flags.

**Test.** `tests/cli/test_settings.py::test_flags_overrule_the_cycles_in_a_file`

**Cost.** None.

**What is left.** `--cycles` is refused if it leaves out a cycle that the file lists, now also beside a `--cycle`. Remove that line from the file.
