# The kept weights and flags were trusted after another program had written

Scripts: `files/user-flags-taken-back`, `files/appended-rows-dropped`, `files/later-weights-ignored`, `files/derived-column-unflagged`. State: fixed.

**How it showed.** After one export of corrected data, samples that the user flagged were imaged and then unflagged, later weights were ignored and then deleted, and appended rows got weight 0. A column made from the corrected data was imaged with the interference that the export had flagged.

**Cause.** The originals were used for every column without Skyfacet's keyword, for as long as `SKYFACET_GAIN_FLAG` existed.

**Fix.** One function, `weight_columns`, decides for both the ingest and the export. An export records which column of each field it corrected, and checksums of the weights and flags that it wrote. The originals serve only that column, and only while the checksum matches. The flags' files must also have their old times, since flagging a flagged sample changes no checksum. Anything else is read as it stands, and the next export keeps it as the new original, beside the earlier one. Weights and flags are judged separately, so that flagging between two exports does not scale the weights twice. A set with no record is judged by whether its weights still follow the correction of its data, and its flags are still the sum of the kept ones and the added ones.

**Test.** `tests/formats/test_ms_originals.py::test_a_sample_that_both_programs_flagged_stays_flagged`, and the four tests after it. Each runs on a set with a record and on one without.

**Cost.** Every command, and every shard of an ingest, that opens the uncorrected column of an exported set reads its weights and flags once more. For a set with no record it reads the data too. The export's flags become permanent once another program has written `FLAG`, and in a copy that does not keep the files' times.
