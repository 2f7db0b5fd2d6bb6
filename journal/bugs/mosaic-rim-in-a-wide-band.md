# Sources at the rim of a wide band were corrected for the wrong spectrum

State: fixed.

Found by: the benchmark of mosaics, as a known issue of commit 61a1122a.

**How it showed.** In a band of 50%, one source at a mosaic's rim was 5.4% too bright. Its own pointings' apparent fluxes were right to 0.2%, but one `-pb.fits`, where the beam was 7%, was 10% too high. Every such pixel had an apparent index of exactly -8.00.

**Cause.** The fit of an index took eight steps of at most 1, and a beam's rim has indices of -15. The beam's own share stopped at -8 too, so their difference was nil, and the source was taken to have -0.7. Also, that difference is only the first step towards the true index, since the fit is not linear where the beam has a null in the band.

**Fix.** The fit goes on until it settles. The true index is then the one for which the same fit gives what was seen, which takes four rounds. These are the worst errors of flux with no noise, for indices from -1.5 to 0.5 and beams of 5 to 12%, at 300 sigmas.

| band | before | with more steps | and with the four rounds |
|---|---|---|---|
| 30% | 8.7% | 1.7% | 0.0% |
| 50% | 20% | 7.6% | 0.3% |
| 66% | 27% | 9.3% | 0.4% |

With more steps, spectra that change sign made the fit's matrix singular, so it is now damped. A stored index of exactly -8 is taken as unknown, as in effect it was.

The worst error at the rim of that sky, seed 667, is now 1.7%. Seed 666 went from 2.1% to 3.0%, and the new seed 4711 has 2.2%. In seed 666 every peak at the rim is within 0.9%, so what is left is in sums over the sources' wings. That was not traced further.

**Test.** In `tests/test_primary_beam.py`, `test_a_source_keeps_its_flux_out_to_where_the_image_is_blank` and `test_spectra_that_change_sign_do_not_stop_the_fit`.

**Cost.** The correction of bright pixels takes four fits in place of one. Earlier runs keep their stored indices.
