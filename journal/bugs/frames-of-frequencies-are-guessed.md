# Frequencies of unknown or differing frames were taken to agree

State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A set whose `MEAS_FREQ_REF` was REST or undefined was labelled `TOPOCENT`, and `--spectral-frame` shifted it as such. One night in LSRK and one topocentric joined into a cube of narrow planes, with no word. `--channels-out 1 --cube` was told to give `--channels-out`.

**Cause.** Every unknown code meant topocentric, and nothing compared the frames of a cube's data.

**Fix.** Those two codes are kept as a frame that is not stated: it has no `SPECSYS`, and cannot be shifted. Data of several frames need `--spectral-frame`, unless each sub-band is 50 times wider than the frames can differ. The advice asks for a number above 1.

**Test.** `tests/cubes/test_frames.py::test_narrow_planes_do_not_join_frequencies_of_two_frames`, `tests/formats/test_fields.py::test_an_image_names_the_frame_of_its_frequencies`

**Cost.** A writer that sets no frame leaves the code of REST. To align such a set, set its `MEAS_FREQ_REF` to 5. Observations that were ingested earlier are still called topocentric.
