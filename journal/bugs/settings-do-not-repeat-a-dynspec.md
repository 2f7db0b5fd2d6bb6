# The printed settings of a dynamic spectrum or a regrouping could not be used

Scripts: `clients/settings-do-not-repeat-a-dynspec`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `skyfacet settings RUN` printed `skyfacet dynspec obs --settings THIS-FILE`, which ended with "No such option".

**Cause.** Neither command took a file of settings. A dynamic spectrum's places, and a regrouping's unused options, were printed under keys that no command has.

**Fix.** Both take `--settings`. The places are printed as the value of `sources`, as a solve's regions are.

**Test.** `tests/cli/test_settings.py::test_the_settings_of_spectra_and_of_a_regrouping_repeat_them`

**Cost.** None.
