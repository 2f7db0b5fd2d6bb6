# An empty `--gains` or `--add-to` was dropped in silence

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** A script's variable was empty. `--add-to ""` then replaced a deep image by one night's, and `--gains ""` imaged uncorrected data. Both exited with 0.

**Cause.** The options were tested for truth, and not for None.

**Fix.** `refuse_empty` is applied to every value that a command is given, to settings files, and to the keywords of the Python jobs. `up` and `node` are left out, since launchers append to their options.

**Test.** `tests/service/test_unusable_values.py::test_no_command_takes_an_empty_value_for_none` tries every option of every command.

**Cost.** A script that passed an empty value on purpose must leave the option out.
