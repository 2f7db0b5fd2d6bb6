# A sound run rested for twice as long as its first trial had lasted

Scripts: none. State: fixed.

Found by: the project's simulation.

**How it showed.** In `test_a_thousand_faults_break_no_promise[nothing-3]`, a run had not ended 1,500 s after the last fault. Other fixes had changed the order of that seed's events.

**Cause.** The run was on trial for killing its facet workers when one was retired for not answering, 601 s later. It then rested for 1,204 s. After a trial of hours it would have rested for hours.

**Fix.** A rest lasts at most ten minutes, until the next trial could convict the run. That last rest is as long as before, so deaths at any steady rate still convict nobody.

**Test.** `tests/scheduler/test_run_quarantine.py::test_one_long_trial_costs_a_run_no_more_than_ten_minutes_of_rest`, and that seed, which is unchanged.

**Cost.** With long trials, a run's rests add up to as little as 24 trials' time before a verdict, where they made 34. So deaths at random are a little likelier to convict it.

**What an independent review measured.** It drove `RunQuarantine` alone, with and without the limit. The sound run never got further and never ended.

| Deaths | Before | After |
|---|---|---|
| Regular, at 541 periods from 3 s to 5.5 hours | none convicts | none convicts |
| 30 at random, an hour apart on average, in 50,000 seeds | 277 convict | 379 convict |
| Six an hour apart, and a seventh 22 to 59 hours later | none convicts | **all convict** |
| A daily burst of 1 to 12, 15 or 30 minutes apart, for 30 days | none convicts | **bursts of 5 to 7 and of 9 to 11 convict** |
| A guilty run, with trials of 5 s to 10 hours | convicted at its seventh death | the same, and with trials of an hour after 31 hours, not 41 |

So the limit opens a new way to fail a sound run. Regular deaths over ten minutes apart used to strike in an early rest, which voided the trials. Now they count as three trials, and one more death after the long rest convicts.
The daily bursts also convicted a run whose progress grew with its time since admission, but that run must stay in one pass for over a day. This was not tried on a cluster.
