# Samples that were in two files, or in two observations, were counted twice

Scripts: `state/overlapping-files-count-twice`. State: partly fixed.

**How it showed.** A file with another's rows in a different order, or with half of its dumps, was accepted. So were an
observation and its copy in one run.

**Cause.** Only a digest of a few rows was compared between files, and only the names between observations.

**Fix.** Each of several files declares which baselines it has in which dumps and windows, and a file that shares a
sample with another is refused before any chunk is sent. Where that list would be too long it claims more, so it never
misses an overlap. Observations in one run that share dumps and channels have their stored rows compared, by time,
antennas and uvw. That is complete up to 2^24 rows and 16 pairs of windows, and beyond that covers a spread of the
shared dumps and windows. Copies that were averaged hold other samples, and are not recognised. Observations
that were pushed without contents have no times to compare.

**Test.** `tests/client/test_reuse.py::test_files_and_observations_are_joined_only_if_they_share_no_sample`,
`test_observations_may_share_samples_that_are_not_selected`,
`test_a_description_that_is_cut_short_claims_more_and_never_less`

**Cost.** An ingest of several files reads their times and antennas once more, and a declaration has the new field
`coverage`. Very large files whose rows are interleaved differently in every dump may be refused although they share
nothing; they can be ingested apart and imaged together.

Simulations are not compared with each other. The first form of the fix refused to image two of one preset together, which is ordinary work.

**Review.** An independent review ingested the four real sets, and each was reused by the next job. An observation and its shifted
copy were still counted twice. Comparing rows by their lengths caught that, but it also refused what
`tests/test_other_directions.py` and the script `accuracy/nearly-the-same-centre` do, which is to image a set together with its copy at
another centre, so it was undone. `test_a_shifted_copy_is_a_repeat_and_another_beam_is_not` is expected to fail for the copy. An averaged copy stays open too: its times or channels are new, and
windows that merely overlap are ordinary. `test_a_copy_that_was_averaged_in_time_is_a_repeat` is expected to fail. The second seeds in
`tests/cli/test_settings.py` and `tests/service/test_deletion.py` change only the data, and those tests are as strict as before.
