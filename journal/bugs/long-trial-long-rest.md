# A sound run rested for twice as long as its first trial had lasted

Scripts: none. State: fixed.

Found by: the project's simulation.

**How it showed.** In `test_a_thousand_faults_break_no_promise[nothing-3]`, a run had not ended 1,500 s after the last fault. Other fixes had changed the order of that seed's events.

**Cause.** The run was on trial for killing its facet workers when one was retired for not answering, 601 s later. It then rested for 1,204 s. After a trial of hours it would have rested for hours.

**Fix.** A first trial that lasted over five minutes is not counted, once for each suspicion, and so needs no rest. A verdict needs the same trials and rests as before.

**Test.** `tests/scheduler/test_failing_runs.py::test_one_long_try_costs_no_rest_and_a_faulty_run_only_one_try_more`, and that seed, which is unchanged.

**Cost.** A guilty run that takes so long to kill its worker has one trial more. A sound run that loses a second long trial still rests for twice as long as it lasted.

**Tried and undone.** f433d27 limited the early rests to ten minutes. An independent review found that a daily burst of kills could then convict a sound run, which `test_a_daily_burst_of_kills_convicts_nobody` now checks. The present fix came after that review, and had none of its own.
