# A selection from several files left out all but the first

Scripts: `spw-of-several-files-drops-a-file`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** Two nights had windows 0 and 1, whose channels differed by 2 kHz. `invert mon.ms tue.ms --spw 0` gave the image of the first night alone, 0.38 from WSClean's, and `selfcal --to-ms` flagged the second night's window.
`--interval` did the same even if the channels were equal.

**Cause.** A job joined its files into one observation, which gives later windows new numbers and has one list of dumps. The selection was applied to those, which the user had never seen.

**Fix.** If a selection would take other samples from the joined files than from each alone, the job ingests them as several observations, in each of which the files have the same windows or dumps. Numbers have always counted within each observation.

**Test.** `tests/cli/test_names.py::test_a_job_counts_windows_and_dumps_in_each_of_its_files`

**Cost.** Files that an earlier job ingested together are ingested again for such a selection. A run still takes at most 256 observations times sub-bands. A self-calibration that an earlier version began with one cannot be branched by naming its files: name its observation.

**What is left.** Nothing. An observation that `ingest` made of several files keeps its own numbers, which `describe` shows.
