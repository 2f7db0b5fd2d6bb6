# A mosaic of planes averaged its beam over flagged channels

Script: `mosaic-of-planes-ignores-flags-in-its-beam`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A point between two pointings was 16% too bright in a half-flagged plane, and 11% in a mosaic of cleans with `--subtract`.

**Cause.** A plane's record dropped the spread of its weights over frequency, which every other image keeps.

**Fix.** Planes keep it. A mosaic refuses an earlier version's planes that lack it, unless each has one channel or spans under 0.3% of its frequency.

**Test.** In `tests/mosaics/test_points.py`, `test_a_planes_primary_beam_is_averaged_by_its_own_weights` and `test_wide_planes_of_an_earlier_version_are_refused`.

**Cost.** About 200 bytes for each image of a plane, in the store. Wide planes from 61a1122a must be made again for a mosaic.
