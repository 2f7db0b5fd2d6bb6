# `verify` called a prediction sound that could not be read

Scripts: `verify-passes-an-unreadable-predict`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** The store had lost the chunks of a predict's observation. `verify` exited 0, and an export failed.

**Cause.** A predicted chunk is read with the coordinates of the observation's, and only the run's own objects were checked.

**Fix.** The command also looks for each object of a predict's observation. Over HTTP that is asked for by `rows`, since the plain request says whether the run's own objects are sound.

**Test.** `tests/cli/test_main_job.py::test_verify_names_the_lost_observation_of_a_prediction`

**Cost.** Those objects are looked for, and not read. `scrub --read-all` reads them.
