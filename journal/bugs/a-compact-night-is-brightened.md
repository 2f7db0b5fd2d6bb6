# A sound night from a more compact array was brightened as it joined a field

State: fixed. It was in no release.

Found by: an independent review of [the fix for a night's scale](a-night-moves-the-deep-flux-scale.md).

**How it showed.** A night's array was 2.5 times smaller than the field's, and it was self-calibrated on pixels that suited it. `--add-to` warned falsely that its fluxes were 0.82 to 0.88 of the field's, and rescaled it. The deep fluxes were then 7 to 11% too high.

**Cause.** Both models were restored with the field's beam, from the components within four of their own pixels. A point between coarse pixels lies on several of them, so its peak under that narrow beam was low, for every source alike.

**Fix.** Both runs are measured under one beam, which encloses their own two and is at least four of the coarser pixels wide. The whole model is convolved with it. The residual is smoothed to it, and divided by the peak of the PSF smoothed likewise, so that a shallow clean still gives its true flux. Sources that share a peak under that beam have one vote.

**Trial.** A hundred drawn pairs of cleans had the same true scale. One array was up to 3.3 times smaller, and pixels were 0.6 to 1.4 times those that suit it. A third had a shallow field, a third had a halo, and half of the fields had Briggs weights. The old measure rescaled 38 of the nights, by up to 44%. The new one rescaled none. Its worst ratios were 4% off, all on shallow fields, and within their allowance.

**Test.** `tests/uses/test_nights.py::test_a_night_of_a_lower_resolution_keeps_its_scale`, for a sound night and for one that is 30% too bright.

**Cost.** Admitting the job reads three beams about each source, and the middle of two PSFs. That took 0.1 s of a core in the trial.

**Limits.** If the wider beam blends the bright sources into fewer than three, the night keeps its own scale. So it does if that beam is over 200 of the finer pixels wide.
