# A clean with another run's gains drew a source that is not in the sky

Script: `gains-restore-a-phantom-source`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A self-calibration had subtracted 3 Jy outside its image. A wider clean with its `--gains` had 2.9 Jy/beam on empty sky with `--centre`, and in Stokes Q with `--stokes Q`.

**Cause.** Passes moved the gains' sources to the image's centre, and dropped them for another Stokes parameter. Restoring read them as they were stored.

**Fix.** `Chain.outside_for` says which sources a correction takes out of some data, and where. Restoring draws just those.

**Test.** `tests/coordinator/test_directions.py::test_a_wider_clean_restores_and_lists_a_subtracted_source` and `test_a_clean_of_another_stokes_parameter_restores_no_source`

**Cost.** None.
