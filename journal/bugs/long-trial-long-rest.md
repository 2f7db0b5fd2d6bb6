# A sound run rested for twice as long as its first trial had lasted

Scripts: none. State: fixed.

Found by: the project's simulation.

**How it showed.** In `test_a_thousand_faults_break_no_promise[nothing-3]`, a run had not ended 1,500 s after the last fault. Other fixes had changed the order of that seed's events.

**Cause.** The run was on trial for killing its facet workers when one was retired for not answering, 601 s later. It then rested for 1,204 s. After a trial of hours it would have rested for hours.

**Fix.** A rest lasts at most ten minutes, until the next trial could convict the run. That last rest is as long as before, so deaths at any steady rate still convict nobody.

**Test.** `tests/scheduler/test_run_quarantine.py::test_one_long_trial_costs_a_run_no_more_than_ten_minutes_of_rest`, and that seed, which is unchanged.

**Cost.** With long trials, a run's rests add up to as little as 24 trials' time before a verdict, where they made 34. So deaths at random are a little likelier to convict it.
