# A clean waited for ever for a scratch object that it could have written again

Scripts: `lost-psf-centre-stalls-cleaning`. State: fixed.

Found by: a lead of an independent tester of the core.

**How it showed.** In the simulation, the store lost the middle of the PSF between two rounds of minor cycles. The run was suspended, and was still so after 3,000 s.

**Cause.** The coordinator remembered that it had written that object, until another took its place.

**Fix.** At first each round checked the object, and wrote it again if it was lost or damaged. [That object is now gone](../packed-tiles.md): facets read the PSF's own tiles if the middle beside them is lost.

**Test.** `tests/operations/test_large_facets.py::test_a_round_is_the_same_if_its_psf_is_a_copy_or_has_lost_its_middle`.
