# A wider clean with another run's gains did not list its brightest source

Script: `wider-clean-lacks-its-brightest-source`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** The gains subtracted 3 Jy that lay outside their own run's image, but within the wider one. That showed the source, but its catalogue lacked it. The planes of a cleaned cube lacked it altogether.

**Cause.** Only lines and flares were added to the model that the catalogue is made from. A plane is restored from samples that are corrected already, so it did not know of the gains.

**Fix.** One function lists every point that the image shows and the model lacks. That includes a self-calibration's own point on the edge. Planes restore the gains' sources too, unless `--subtract` leaves the continuum out.
The model, the residual and the dirty image still lack such a source, since [they must](../sources-that-gains-subtract.md). The run says so, as does a dynamic spectrum at its place.
A model for `--subtract` that holds the source too would leave its negative, and is refused.

**Test.** `tests/coordinator/test_directions.py::test_a_wider_clean_restores_and_lists_a_subtracted_source` and `test_planes_restore_a_subtracted_source_unless_the_continuum_stays_out`, and the two after them

**Cost.** Each cleaned plane reads the gains' manifest once.
