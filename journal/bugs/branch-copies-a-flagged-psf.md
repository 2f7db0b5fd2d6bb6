# A branch copied a PSF that lacked the samples which its parent's gains had flagged

Scripts: `branch-copies-a-flagged-psf`. State: fixed.

Found by: an independent tester of self-calibration.

**How it showed.** With two dead antennas of thirty and `--max-reads 6`, a branch that gave up its gains had a PSF that was 0.14 from the true one. It cleaned with that PSF, and restored with a beam that was 3% too wide.

**Cause.** A thinned run with no whole dirty image makes its step `psf` late, with its gains. A branch copied any step of that name, and took the copy for the PSF of every sample.

**Fix.** A branch copies the PSF only if its parent made it, and without gains. The script's PSF is now within 1e-7.

**Test.** `tests/science/test_no_harm.py::test_a_branch_copies_only_a_psf_that_was_made_without_gains`

**Cost.** Such a branch reads the weights once more. So does every branch of a branch whose PSF is a copy, since an earlier version's copy may be wrong.

**What is left.** Branches that earlier versions began keep the PSF that they copied.
