# A beam cube's axes and values were assumed

Scripts: `beam-uneven-planes`, `beam-of-jones-matrices`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** Corrected fluxes were up to 2.3 times wrong.

**Cause.** Any unknown axis gave its first plane, and any value was a power.

**Fix.** Only recognised axes, frequencies and units are read.

**Test.** `tests/formats/test_beam_cube.py`

**What is left.** A positive voltage with no label, in its header or its name, equals the power of a wider beam. The files can be the same to the byte, so a refusal of one would refuse every unlabelled power too, which is the usual form.

**Review.** An independent review found that a plane of zeros, which an imager writes for a flagged channel, was interpolated as a power of 0. Blank planes are now skipped (`test_a_flagged_channels_plane_is_passed_over`).
