# The beam was centred on the phase centre, and not where the antennas pointed

Scripts: `science/beam-at-phase-centre`. State: a limit, stated in [the guide](../../docs/beams.md#where-the-beam-is-centred).

Found by: the independent review of commit 30df955.

**How it showed.** In a set whose phase centre had been shifted, two sources of 1 Jy were corrected to 0.54 and 1.86 Jy.

**Cause.** Ingest read only the phase centre.

**Fix.** `Pointing` has the beam's centre, from a Measurement Set, UVFITS or an MSv4. Files that pointed at different places get no beam. An imager's picture of the beam, whose reference pixel is the phase centre, is placed by its coordinates.

If a Measurement Set's field gives only its phase centre, a spread of the rows of `POINTING` that hold during its dumps is read. One fixed direction there is the pointing. Directions that were measured, or are azimuths and elevations, are too rough for that: if they lie away from the phase centre, the set gets no beam. Nor does a set with no such rows whose history shows CASA's `phaseshift`. No real table of azimuths was at hand, so that conversion is tested against astropy's. An MSv4's table of pointings is judged by the same code, from the field's first partition.

**Test.** `tests/formats/test_fields.py::test_a_shifted_set_keeps_its_pointing` and the tests after it, `tests/formats/test_msv4.py::test_a_converted_set_is_judged_by_its_antennas_directions_as_its_original_is`, `tests/test_primary_beam.py::test_a_shifted_flagged_set_is_corrected_with_a_flat_model`, `tests/client/test_reuse.py::test_a_file_that_was_ingested_without_its_pointing_gets_its_beam`

**Cost.** `Pointing` has new fields, with defaults. The fingerprint of a shifted file changes, and that of an ordinary file does not. A set that has a `POINTING` table has its times read once more.

**Review.** An independent review found that none of the four real sets has a stale pointing. It fixed two faults. An imager's picture of the beam was
shifted twice if it was centred on neither the data nor the image, or within a pixel of the pointing
(`tests/test_primary_beam.py::test_a_picture_of_the_beam_is_never_shifted_twice`). A `REFERENCE_DIR` that differed from the phase centre only by
rounding hid the pointing in `DELAY_DIR`. The second field in `tests/formats/test_msv4.py` gained a pointing of its own, and no comparison there was loosened.

A second review found three ways in which ordinary data had lost their beam, and restored it. `auto` gave none, in silence, to any file that 30df955 had ingested;
that rule is undone, and with it the stub that `tests/test_primary_beam.py` had gained. Casacore's `AZEL` is about the geocentric zenith, which at the VLA put the antennas
0.18 degrees from their target, so both zeniths are now tried. And pyuvdata writes the zenith in `POINTING` for every telescope, so that is believed only within 10 degrees
of the phase centre (`test_the_zenith_that_pyuvdata_always_writes_is_believed_only_near_the_phase_centre`). The four real sets have the beams that they had.
No set that CASA's `phaseshift` wrote was at hand.

**The user's word.** `--pointing` gives the true place, to an ingest, a run or an export (`tests/test_ordinary_files.py::test_a_run_keeps_the_pointing_that_it_was_told_and_an_export_may_give_another`).

**Why no more is possible.** A shifted file that keeps no trace of its pointing has the same bytes as an observation that pointed at the new centre. Its uvw and phases are those of the new centre too. The sky's brightness does not tell, since the beam is what is needed to know the sky. Three of the four real sets have an empty `POINTING`, and one direction in their field, so refusing a beam to such files would refuse it to ordinary data. xradio's conversion of a shifted set is such a file, unless it has a table of pointings. So is a shifted observation that 30df955 ingested, which stored neither its pointing nor the path of its file. The file itself has a new fingerprint, so a job that is given it ingests it again. `test_a_shifted_set_with_no_record_of_its_pointing_gets_no_beam` and the second case of `test_a_file_that_was_ingested_without_its_pointing_gets_its_beam` are expected to fail.

**A former expected failure.** `tests/client/test_reuse.py::test_a_shifted_copy_that_has_lost_its_pointing_is_a_repeat` showed that such a file was counted beside its original.
