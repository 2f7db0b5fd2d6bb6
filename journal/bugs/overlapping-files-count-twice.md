# Samples that were in two files, or in two observations, were counted twice

Scripts: `state/overlapping-files-count-twice`. State: fixed.

**How it showed.** A file with another's rows in a different order, or with half of its dumps, was accepted. So were an
observation and its copy in one run, and copies that had been averaged or shifted.

**Cause.** Only a digest of a few rows was compared between files, and only the names between observations.

**Fix.** Each of several files declares which baselines it has in which dumps and windows, and a file that shares a
sample with another is refused before any chunk is sent. Where that list would be too long it claims more, so it never
misses an overlap. Observations in one run that share dumps and channels have their stored rows compared, by time,
antennas and uvw. That is complete up to 2^24 rows and 16 pairs of windows, and beyond that covers a spread of the
shared dumps and windows. Observations that were pushed without contents have no times to compare.

The same antennas cannot measure one baseline twice, over the same time and channels and with the same pointing. So a channel also
repeats a run of channels whose outer edges are its own, and a dump repeats a shorter one near its middle. Observations with one pointing
whose centres, dumps or channels differ have their rows compared by baseline, time and length. A repeat is refused, except that a shifted copy with all
the dumps, channels and weight of an earlier observation is left out, which counts each sample once. Windows that overlap on different grids are
ordinary, so a copy whose channels were interpolated is taken for one. A copy that has [lost its pointing](beam-at-phase-centre.md) is taken for another
beam, and an average in time is known only between files whose dumps' lengths were read, which earlier versions did not do. What they accepted is not judged again.

**Test.** `tests/client/test_reuse.py::test_files_and_observations_are_joined_only_if_they_share_no_sample`,
`test_observations_may_share_samples_that_are_not_selected`,
`test_a_description_that_is_cut_short_claims_more_and_never_less`, `test_a_shifted_copy_is_a_repeat_and_another_beam_is_not` and the tests after it

**Cost.** An ingest of several files reads their times and antennas once more, and a declaration has the new field
`coverage`. That and `Contents` have the new field `interval`. Very large files whose rows are interleaved differently in every dump may be refused although they share
nothing; they can be ingested apart and imaged together.

Simulations are not compared with each other. The first form of the fix refused to image two of one preset together, which is ordinary work.

**Review.** An independent review ingested the four real sets, and each was reused by the next job. It showed that averaged and shifted copies were still
counted twice. The test of a shifted copy first demanded a refusal, but `tests/test_other_directions.py` and the script `accuracy/nearly-the-same-centre`
image a set together with its whole copy at another centre. It now demands that such a copy be counted once, and that a part be refused. The second seeds in
`tests/cli/test_settings.py` and `tests/service/test_deletion.py` change only the data, and those tests are as strict as before.
