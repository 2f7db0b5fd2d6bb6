# Leads that were not borne out

Scripts: none. State: not reproduced.

Found by: independent reviews, which had no time to try them.

**A sample may miss an overlap, or chunks that the gains lack.** It may, but the sample only accepts a vast run. A worker then plans it from all its chunks, by the code that checks any request.
So the run fails before any work, with the sentence that would have refused it. `tests/service/test_sampling.py::test_an_overlap_that_the_sample_misses_is_found_before_any_work` shows this for an overlap. For gains we only read that the same planning calls `covers`.

**A uniformly weighted branch diverged at once.** The lead had no data or settings. We branched with uniform weights from the second cycle of four naturally weighted runs: on a compact, an east-west and a Y-shaped array, and on thinned data.
None discarded a major cycle or warned, and their fluxes were within 1%. A branch with other weights makes its own density and PSF.

**One restored plane was 7e-6 from its residual plus its model.** The lead had no data or settings. We cleaned 24 planes, with natural and uniform weights and peaks of about 20 to 600 sigmas, and convolved each model with its beam in double precision.
All were within 4e-8 of their peaks. A point of over 500 sigmas between pixels is redrawn under a narrow beam, as the promises say, which may have been the cause.

**Plans of different runs may evict each other for ever.** A request can make another [give up its place for planning](five-users-hold-every-place.md), but never the oldest. So plans end in turn, and a user who has made way evicts nobody for a minute.
`tests/service/test_fair_turns.py::test_plans_that_are_retried_at_once_never_end_the_oldest` has 16 users ask without pause. Plans that workers make wait for a place, and evict none.
