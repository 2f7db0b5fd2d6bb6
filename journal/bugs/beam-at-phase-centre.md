# The beam was centred on the phase centre, and not where the antennas pointed

Scripts: `science/beam-at-phase-centre`. State: partly fixed.

**How it showed.** In a set whose phase centre had been shifted, two sources of 1 Jy were corrected to 0.54 and 1.86 Jy.
**Cause.** Ingest read only the phase centre.
**Fix.** `Pointing` has the beam's centre, from a Measurement Set, UVFITS or an MSv4. Files that pointed at different places get no beam. An imager's picture of the beam, whose reference pixel is the phase centre, is placed by its coordinates. An observation that was ingested before this fix must be ingested again to gain its pointing. A file that does not record its pointing, such as xradio's conversion of a shifted set, is still taken to point at its phase centre.
**Test.** `tests/formats/test_fields.py::test_a_shifted_set_keeps_its_pointing`, its neighbours for UVFITS and many files, and `tests/test_primary_beam.py::test_a_shifted_flagged_set_is_corrected_with_a_flat_model`
**Cost.** `Pointing` has new fields, with defaults. The fingerprint of a shifted file changes, and that of an ordinary file does not.

**Review.** An independent review found that none of the four real sets has a stale pointing. It fixed two faults. An imager's picture of the beam was
shifted twice if it was centred on neither the data nor the image, or within a pixel of the pointing
(`tests/test_primary_beam.py::test_a_picture_of_the_beam_is_never_shifted_twice`). A `REFERENCE_DIR` that differed from the phase centre only by
rounding hid the pointing in `DELAY_DIR`. A set whose field has lost its pointing stays open, since its `POINTING` table is not read and
is often empty: `test_a_shifted_set_whose_field_has_lost_its_pointing_gets_it_from_its_antennas` is expected to fail. The second field in
`tests/formats/test_msv4.py` gained a pointing of its own, and no comparison there was loosened.
