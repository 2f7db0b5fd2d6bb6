# A mosaic of Q or U near a pole lost polarised flux

Script: `mosaic-near-the-pole-depolarises`. State: fixed.

Found by: an independent review of commit 54157aa3. 61a1122a has it too.

**How it showed.** Two pointings 0.7 degrees apart kept 0.94 of a source's polarised flux at a declination of -88, and 0.54 at -89.3, with no warning.

**Cause.** Each pointing measures angles from its own north. [We had argued](polarisation-keeps-the-old-north.md) that their mean has a good angle, and had overlooked that it is shorter.

**Fix.** A mosaic has only one of Q and U, so it cannot turn them, and these runs have no right mean. It now works out the loss all over each pointing from the primary beams, and is refused if that passes 0.6%.
The refusal says to give the runs one `--centre`, which gives them one north.

**Test.** `tests/mosaics/test_points.py::test_q_is_joined_only_where_the_pointings_norths_nearly_agree`

**Cost.** Such runs need images that reach from the common centre.

**Data that CASA has turned.** An independent review found that the refusal advised `--parang`, which is itself refused for such data. It now says that the data must not have been turned, and the guide says how.
