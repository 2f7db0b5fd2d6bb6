# The judge passes what it has not measured

Script: `products/negated-model-moves-the-sky`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With a `--model` whose fluxes were all negated, gains that moved the sky by 5 pixels were kept. The other faults were found by reading, and reproduced with the judge alone.

| cause | fix |
|---|---|
| Only a model's positive peaks were compared, and an emptier image was "nearer" to those | Peaks of both signs count. A model vouches only if the gains have put light on it |
| A missing `flux_lost` or `flux_invented` counted as 0. Neither was measured if cleaning alone had found no source | They are always measured beside cleaning alone, and gains are not kept without them |
| A model that was never compared, as in a branch of a finished run, confirmed any image | The branch compares its image with the model. If that has been deleted, it vouches for nothing |
| An unknown thermal noise counted as having been reached | Such a run is compared with cleaning alone |
| Beside any source outside, a halved residual excused any loss of flux | It excuses only that source's flux times the PSF's highest sidelobe |

**Test.** `tests/science/test_ghosts.py::test_a_model_vouches_only_for_an_image_that_has_its_sources`, and in `tests/workflows/test_comparison.py`, `test_gains_are_not_kept_if_their_sources_were_never_compared` and `test_a_source_outside_excuses_only_the_loss_of_its_sidelobes`.

**Cost.** A few more runs clean without gains as well.

**Checks that could not fail.** Two expected failures in `test_flaring_sources.py` accepted any exception. One in `test_no_harm.py` hid two assertions, and now passes whole.
Those of [data with only Stokes I](interference-counted-as-thermal.md), which 4b7c64a1 had removed, are back. So is that of [a lone disk's last snapshot](snapshot-after-the-last-count.md), which 9270ffe8 had.
