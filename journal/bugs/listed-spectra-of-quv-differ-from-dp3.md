# A source list's spectra gave Q, U and V other values than in DP3

Scripts: `listed-spectra-of-quv-differ-from-dp3`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** From a list with a spectrum, our Q, U and V were up to 0.16 from DP3's. From our own list of a model of Q with a spectrum, DP3 predicted a Q that was 0.30 from ours,
and a Stokes I that is not there.

**Cause.** DP3 6.6 applies `SpectralIndex` to I alone. Skyfacet scaled the others with it, and gave the terms to Q, U or V if I was 0. It wrote its own lists by that convention.

**Fix.** `SpectralIndex` is of I alone. The format then has no place for a spectrum of Q, so Skyfacet writes one in the column `SpectralIndexQ`, and likewise for U and V. It reads that back exactly,
and DP3 refuses it. Our earlier lists are known by their one column beside an I of 0, and are read as before.

**What was tried.** DP3's Q and U follow I if a source has a polarised fraction and a rotation measure of 0, so two rows whose I cancel could carry a spectrum.
But DP3 6.6 predicted no Q or U from such rows unless they had a V too, and V itself cannot be given a spectrum in any way that was found.

**The script.** Its first half now agrees to 1e-6. Its last step wants DP3 to predict from a list of Q with two terms, and so now ends with DP3's refusal. It could pass only
with a list that had lost the model's spectra, which [the list must keep](../../docs/cleaning.md#the-source-list-and-the-catalogue).

**Test.** `tests/test_other_programs.py::test_a_lists_spectrum_is_of_stokes_i_alone_as_in_dp3`, `test_dp3_refuses_our_list_of_polarised_spectra_which_it_cannot_follow`

**Cost.** Q, U and V from another program's list with spectra have changed. DP3 needs a model of Q, U or V that was cleaned with `--spectral-terms 1`.

**What is left.** DP3 still misreads the lists that were written before.
