# A self-calibration against a useless model failed in its last step

Script: `selfcal-divides-by-zero`. State: fixed.

Found by: an independent review. 61a1122a has it too.

**How it showed.** With a negated model, a flare and interference, the run failed at 99% with `ZeroDivisionError`. It should have given the image of cleaning alone.

**Cause.** Solves that had no signal reported phases of a million degrees. The share of a source that such phases keep underflowed to 0, and the judge divides by it.

**Fix.** Phases count as no larger than a turn, where they are already random.

**Test.** `tests/science/test_ghosts.py::test_phases_of_many_turns_make_the_ghosts_of_random_ones`

**Cost.** None.
