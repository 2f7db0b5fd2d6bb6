# Self-calibration ignored `--no-multiscale`

Scripts: `science/cycle-option-ignored`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `--no-multiscale` and `--cycle N:multiscale=false` were accepted, and changed nothing. In a field over 20 degrees, the same was true of `afresh` and `negative` in the middle cycles.

**Cause.** The service set its own choices after it had read the options, and could not tell a user's False from the default.

**Fix.** `multiscale` and `afresh` are None unless they are given, and the service chooses only then.

**Test.** `tests/science/test_no_harm.py::test_each_cycle_cleans_as_it_is_asked_to`, `tests/science/test_no_harm.py::test_a_wide_field_has_a_fresh_model_unless_the_cycle_says_otherwise`

**Cost.** The two fields may be null in a request. The settings of an older run say `multiscale=false`, so repeating it from those now cleans with points alone.
