# Averaged files were said to overlap, and their gains were refused with advice that failed

Scripts: `averaged-time-chunks-are-said-to-overlap`, `gains-of-averaged-data-are-refused-for-the-original`, `predict-to-a-multi-ms-advises-an-option-it-lacks`. State: a stated limit remains.

Found by: an independent review of commit 513317c5.

**How it showed.** Two stretches of one track, of 10 dumps each, were averaged by 4 with DP3, and then refused as copies of each other. And a run that solved on an averaged copy was refused for the original, with the advice to select only what it solved on, which cannot be done.

**Cause.** DP3 gives a file's last average the time and the `INTERVAL` of a whole one, so it reaches into the next file, and any one pair of overlapping dumps counted. A run's intervals and bands end at the middles of its first and last dumps and channels, so the original's lie outside them.

**Fix.** A pair is let through if the dumps have one length, the earlier ends a run of two or more, and the later begins a run and is not the same dump. A shifted copy overlaps in other pairs too. The ingest and a run's admission share that rule, and the image errs by 1.1e-7.

The refusal of the gains now says to export them as an H5parm, and to give that with the set. Widening a run's intervals to the edges of its dumps was not tried: a stored table has no edges, and its gains would reach dumps and channels that a selection had left out.

**Other advice that failed.** `predict --to-ms` advised `--copy-to` for a joined set, `ingest --gains` advised `--time-range`, and `predict` advised `--independent` for repeated rows. None of those commands has that option. Each sentence now names a way that exists.

**Test.** `tests/client/test_reuse.py::test_a_padded_last_average_may_reach_into_the_next_file`, and `tests/formats/test_ms_swap.py::test_only_an_export_that_can_copy_a_joined_set_is_advised_to`.

**Cost.** Two files that truly share less than one average at their seam are accepted, since their labels are those of padded ones.

**Not covered.** `--gains RUN` still does not reach the original of an averaged copy. An H5parm does, but it does not subtract the sources that have gains of their own.
