# The survey preferred a faint peak to a bright line

State: fixed. Found by: `python -m benchmarks.no_harm 860051 860052`.

**How it showed.** Under errors of 30 degrees the survey missed a line of 123 Jy. Its artefacts left an error of 121 sigmas, where cleaning alone has 110.

**Cause.** The survey fits a loud channel's four highest peaks, and keeps the one that leaves the least misfit in amplitude and in phase. That in phase was in proportion to the model's own amplitude.
So a sidelobe of 17 Jy beat the line's peak of 88 Jy, and was then rightly found to explain nothing.

**Fix.** The misfit in phase is scaled by the data alone. The error is now 1.76 sigmas, in 28 reads where it took 39.

**Test.** `test_a_bright_one_leaves_only_a_share_of_cleanings_error`, in `tests/science/test_restored_transients.py`.
