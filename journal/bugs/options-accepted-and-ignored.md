# Jobs accepted options that they then ignored

Script: none. State: fixed.

Found by: an independent review of commit 61a1122a, which found several such options. A table of every option of every job, and reading for it, found these others.

**How it showed.** Each of these exited 0, with the result that it would have had without the option.

| job | ignored | now |
|---|---|---|
| `selfcal`, in a branch or for any cycle but the first | `--min-snr` | a value above 3 holds for every refinement |
| `selfcal --cycles 0` | the options of its solves, `--directions`, `--regions` and `--outliers` | refused |
| `selfcal` with only plain solves | `--directions` and `--regions` | refused |
| `selfcal` and `predict` without `--to-ms` | `--to-column` | refused |
| `solve` for phases | `--no-normalise` | refused |
| `mosaic` | `--accuracy` and `--subgrids` | refused |
| a regrouping, from Python or HTTP | `accuracy`, `facets` and `subgrids` | refused |

**Cause.** Jobs take their options in groups, and nothing checked that each way of running a job reads the whole group.

**Fix.** `service/unused_options.py` refuses them as a run is submitted. The schemas do not, since the requests of stored runs must still be read.
A lower `--min-snr` acts only on plain solves, because a refinement flags no gain for its noise to begin with.

**Test.** `tests/cli/test_every_option.py` runs seven jobs in eleven ways, each with every option and without it, and compares the files that they write. An option or a job that the table lacks fails it.
Comparing the requests or the workflows would be far quicker, but would have passed `--reference`, which was stored and never read. `--max-reads` and `--shuffle` tell only on large data, so their rows name other tests.
`tests/operations/test_refine.py::test_a_refinement_flags_by_a_least_signal_to_noise_only_if_that_is_raised`

**Cost.** A command that gave one of those options must now leave it out. The table takes about 25 minutes of one core.
