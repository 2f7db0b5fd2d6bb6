# A solve flagged the rows whose time averaging had moved

Scripts: `averaged-times-lose-gains`. State: fixed.

Found by: an independent review of 111f88ec.

**How it showed.** After averaging in time, a solve flagged 11 to 74% of sound data.

**Cause.** Each distinct `TIME` was taken for a dump, and most had too few baselines.

**Fix.** Ingest [finds the dumps](../dumps.md) from the rows' times and lengths, in every format. Solves and `--interval` use them. The script's set now has no flags.

**Test.** `tests/formats/test_dumps.py` has eight kinds of uneven times, baseline-dependent averaging, scans of different lengths, and files that were averaged apart. Those are Measurement Sets. `test_uvfits.py` has one case, and MSv4 has none.

**Cost.** One more read of the times, lengths and antennas of such a file. On its data, `--interval` counts dumps and no longer distinct times.

**Review.** An independent review solved and exported sets that DP3 6.6 had averaged, by five dumps with a short last one, and by baseline in both time and frequency. They lost no sample and 0.2% of them. It did not run CASA.
