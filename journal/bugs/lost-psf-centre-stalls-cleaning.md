# A clean waited for ever for a scratch object that it could have written again

Scripts: `lost-psf-centre-stalls-cleaning`. State: fixed.

Found by: a lead of an independent tester of the core.

**How it showed.** In the simulation, the store lost the middle of the PSF between two rounds of minor cycles. The run was suspended, and was still so after 3,000 s.

**Cause.** The coordinator remembered that it had written that object, until another took its place.

**Fix.** Each round checks the object, and writes it again if it is lost or damaged.

**Test.** `tests/simulation/test_lost_results.py::test_a_round_of_cleaning_writes_again_what_it_shares_with_the_last`.

**Cost.** The leader reads that object once for each round.
