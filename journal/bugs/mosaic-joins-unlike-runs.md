# A mosaic joined runs that do not show one sky

Scripts: `mosaic-joins-q-of-two-frames`, `mosaic-joins-cubes-with-and-without-continuum`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** Q of 0.5 Jy came out as 0.373, from one run with `--parang` and one without. A continuum of 1 Jy came out as 0.5, from one cube with `--fit-order` or `--subtract` and one without. The same data under two names gave twice the true weight.

**Cause.** A mosaic compared only Stokes parameters, bands, two of the frames, and the ids of observations.

**Fix.** It compares the runs' descriptions, and refuses those pairs, whose mean is no sky at all. Runs of one pointing are searched for shared samples by the code that guards an image. If an observation has been deleted, its fingerprint and counts are compared instead. Different pointings are not searched, since the beams of a phased array share times and baselines but not noise.

**Test.** In `tests/mosaics/test_points.py`, `test_runs_of_different_skies_or_frames_are_not_joined` and `test_the_same_data_are_not_joined_under_two_names`.

**Cost.** Both refusals were too wide at first, and [were narrowed](mosaic-refuses-a-pointing-that-lost-an-outlier.md).
