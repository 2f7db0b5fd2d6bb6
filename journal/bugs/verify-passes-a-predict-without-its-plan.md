# `verify` passed a predict whose plan was lost

Scripts: `verify-passes-a-predict-without-its-plan`. State: fixed.

Found by: an independent tester of the operator's tools.

**How it showed.** The store lost a complete predict's plan. `verify` called the run sound, though none of its chunks could be read.

**Cause.** It read only the manifests and the results.

**Fix.** It also reads every object that a complete run's record names itself.

**Test.** `tests/state/test_runs.py::test_verify_names_a_lost_plan`

**Cost.** A few more reads.
