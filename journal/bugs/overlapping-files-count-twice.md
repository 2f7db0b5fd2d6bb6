# Samples that were in two files, or in two observations, were counted twice

Scripts: `state/overlapping-files-count-twice`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A file with another's rows in a different order, or with half of its dumps, was accepted. So were an
observation and its copy in one run, and copies that had been averaged or shifted.

**Cause.** Only a digest of a few rows was compared between files, and only the names between observations.

**Fix.** Data that [overlap in time, baseline and band](../overlapping-data.md) are refused, whatever their values and pointing, unless the user gives `--independent`.

**Test.** `tests/client/test_reuse.py::test_a_copy_with_other_channels_is_refused_whatever_its_values`, `test_a_shifted_copy_is_refused_whatever_its_pointing_and_values`

**Renamed antennas.** An independent review of commit 61a1122a noted that a copy with other names for its antennas, as a converter may give, was counted twice. Simultaneous observations whose names differ now have their baselines' lengths compared, which no shift of the phase centre changes.
They are refused if most agree to 1e-6, beyond what chance gives (`test_a_copy_whose_antennas_were_renamed_is_known_by_its_baselines`). That reads up to 2^18 rows of each, for each pair of overlapping windows.

**Limit.** A copy whose times were changed overlaps nothing. One that was renamed and also averaged in time has shorter baselines, and may pass. So may a renamed copy with so many baselines that any length matches one.

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

Each of several files declares which baselines it has in which dumps and windows, and a file that shares a
sample with another is refused before any chunk is sent. Where that list would be too long it claims more, so it never
misses an overlap. Observations in one run that share dumps and channels have their stored rows compared, by time,
antennas and uvw. That is complete up to 2^24 rows and 16 pairs of windows, and beyond that covers a spread of the
shared dumps and windows. Observations that were pushed without contents have no times to compare.

The same antennas cannot measure one baseline twice, over the same time and channels and with the same pointing. So a channel also
repeats a run of channels whose outer edges are its own, and a dump repeats a shorter one near its middle. Observations with one pointing
whose centres, dumps or channels differ have their rows compared by baseline, time and length. A repeat is refused. A shifted copy of at most 2^20 samples is
first shifted back, and compared sample by sample in time, baseline, frequency, weight, uvw and value. If all agree it is left out, which counts each sample once.

An average has its middle on one of its dumps or between two. So a dump that is a whole number of steps from the nearest of the others only fills a gap among them, and is no repeat, whatever length it claims.
Where an earlier version stored no length, the step between dumps stands for it.

A window whose channels were interpolated or relabelled has the coordinates of a second window that the correlator made, so it is known by its values. If two windows of one run share most of a band and no channel,
up to 64 channels of each are read in up to 256 rows that they share. The run is refused if channels of one are sums of the other's, with the same coefficients in every row, to within 1e-7 of the noise's power.

**Cost.** Submitting a run whose windows overlap so reads up to 2^23 samples of each, for up to four pairs of windows in each pair of observations. An ingest of several files reads their times and antennas once more, and a declaration has the new field
`coverage`. That and `Contents` have the new field `interval`. Very large files whose rows are interleaved differently in every dump may be refused although they share
nothing; they can be ingested apart and imaged together.

Simulations are not compared with each other. The first form of the fix refused to image two of one preset together, which is ordinary work.

**Review.** An independent review ingested the four real sets, and each was reused by the next job. It showed that averaged and shifted copies were still
counted twice. The test of a shifted copy first demanded a refusal, but `tests/test_other_directions.py` and the script `accuracy/nearly-the-same-centre`
image a set together with its whole copy at another centre. It now demands that such a copy be counted once, and that a part be refused. The second seeds in
`tests/cli/test_settings.py` and `tests/service/test_deletion.py` change only the data, and those tests are as strict as before.

A second review found that a shifted observation was left out if it merely had the dumps, channels and sum of weights of another, so different data were
dropped with only a warning. Every sample is now compared (`test_no_observation_is_left_out_unless_every_sample_is_proved_to_be_anothers`). The test's copy had
not had its phases turned, and now has. `--to-ms` on a copy that was left out is refused once the run has ended, and writes nothing. The four real sets were split by
baseline, window, scan, half and alternate dump, as far as each allows, and every pair was accepted. Replaying declarations unchecked is safe, since each is committed to
the next free place only after it has been checked against all before it.

A third review found that one huge sample hid any difference in the rest, since the comparison was of sums of squares. Values are now compared a second time, with the larger half scaled down
(`test_one_huge_sample_does_not_make_different_data_pass_for_a_copy`). The test whose copy now has its phases turned is as strict, since the data that it had before must be refused, and the test of other values demands that.

The expected failure for an interpolated copy gave it the very values that `test_later_dumps_that_were_averaged_and_windows_that_merely_overlap_are_no_repeats` gave to a window that must be accepted, so no code could pass both.
The second window of that test now has noise of its own, as a correlator's has, and the data that it had before must be refused. Of the real sets, `lwa` and `uvceti` have several channels. An interpolation of each was recognised, and their odd channels were not taken for a copy of the even ones.

**Why that was not enough.** An interpolated copy that was then compressed with loss, calibrated, shifted or averaged in time is no longer an exact sum, and nor is one of fewer than four channels shown to be. Two real windows on one band also share much of their noise.
We tried looser limits, in steps of half a decade. A simulated copy in Dysco was recognised from 1e-3 or 3e-4 of the noise's power at 10 bits, and from 1e-2 at 8. But 3e-4 also refused two windows that a simulated FX correlator had made 0.005 of a channel apart,
and 1e-2 refused those 0.02 apart, and a second window of four channels on a sky without noise. No limit parted the copies from those, so it stays as it was. The last case of `test_a_copy_with_other_channels_is_known_by_its_values` showed it, and was expected to fail. A copy that has
[lost its pointing](beam-at-phase-centre.md) is taken for another beam. A sliver of a recording that holds the middle of none of its averages can pass for dumps beside them.

**Review.** An independent review concatenated two overlapping parts of a set, and 25,344 samples were imaged as 32,000. An ingest now refuses a file in which unflagged rows repeat a window, time, baseline and uvw, with the same values and weights. Labels alone were tried first, and refused the real ALMA set, which has 6,084 further measurements under labels that other rows have. It compared 262,144 rows, chosen by their hashes, so a few repeats in a larger file could pass. It also found consecutive scans refused because averaging had left the last dump of one short. Files are now compared by each dump's own length, though observations with different names are not, and still need `--independent`. The tests are in `tests/formats/test_overlaps.py`.

**Every row.** That search also stopped after 128 pairs, and compared only neighbours among rows of one label. Now every row is hashed, and every row that shares its labels is read and compared with all the others that do.
Beyond a million rows the hashes are sorted through a scratch file, at 24 bytes a row. Comparing only blocks whose times overlap would need no scratch, but all of them overlap in a set that is in baseline order.
The tests are `test_one_repeated_row_is_found_among_more_than_memory_holds` and the one after it.
