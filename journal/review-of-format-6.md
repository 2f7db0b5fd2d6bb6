# An independent review of format 6, the seams and the changed tests

It read each change up to 88d38364, and tried it on real nodes with new inputs, beside 513317c5. It found no wrong answer, and two faults of the upgrade, which are mended.

## What was mended

**No ingest with an H5parm by 513317c5 could be resumed, or mended after damage.** Even with the direction named and `--no-scale-weights`, six such ingests of six got "Another observation is named ...".
The gains were now applied to each correlation, which rounds otherwise than mixing I with Q did, and a file's fingerprint covers its corrected samples.
The data are mixed as before again, and only the weights are scaled by correlation. Fingerprints are now those of 513317c5 for IQUV of linear and circular feeds, with flags and NaNs, and the interrupted ingests resume.
A sharded ingest that had left its direction unnamed must be finished without `--shard`, and says so.

**A node of 513317c5 that was frozen through the upgrade could stop every run.** It goes on reporting when it wakes. With two cores beside the new node's one, it was given the lead, as the build with most cores.
Its coordinator could not start. The new node took over after a minute and gave way again in 5 s, and the run stood still for the two minutes that were watched.
No node of an earlier format is now given the lead. In the same trial the new node kept it, and the run completed.
If the old leader wakes before a new node has taken its lease, it still holds that for about 80 s. Its code cannot be changed.

## Verdicts

| change | tried | verdict |
|---|---|---|
| the rotation in whole numbers | 1,000 angles against 400 digits; a redundant array cut into parts, at three centres, between nodes with and without FMA | Sound. Every sine was correctly rounded, and predicts erred by 1.4e-7. Angles beyond 4 pi or under about 1e-40 may not be correctly rounded, but are still the same everywhere. Any edit of that code changes what stored plans mean |
| the digest of rules | ten edits that a stripper of comments could miss | Each changed it |
| FITS headers | four products of two runs, exported and over HTTP | The same cards |
| an H5parm's direction and weights | DP3's three directions, with a dead antenna and a dead feed | 1.5e-7 from DP3's `updateweights`. The header names the direction |
| polarised lists | V alone, a default Q in the format line, a rotation measure | Each is refused in a sentence. Zeros are accepted |
| exports from a home of 513317c5 | two self-calibrations and two solves that rejected 1.9% of the samples; two solves on ingests with three directions | Corrected data and residuals have the same bytes by both versions, as do the copies' weights and flags of the last two |
| 513317c5 on the upgraded home | `up`, `runs`, and commands to its woken node | All are refused. That node changed no run or observation. It wrote only its report, the lead, the fences' ages and the store's marks |
| `GET last-pass` | a client of 513317c5 exported a run with outliers | It fails and writes nothing, but says only "Correct outliers: field required." The reference of routes listed the old fields, and users gain nothing yet. So this is a break, and the changelog must quote that message |
| sums from the logs | facet workers killed in a solve, a refinement, a density and a cube's scatter | The same results, to 1e-13. Only the first two used a log. Sums travel only in the last message to a main shard, under the unit's one ledger entry, and no way was found to count them twice or never |

## Changed tests

- **`sweep-without-manifest` is as strict.** A simulation that catches it in a tenth, a quarter or half of its episodes passes with a chance of 0.03, 0.35 or 0.93, where it had 0.34, 0.68 or 0.94. A new seed, 91001, caught it in 9 of 12.
- **`test_every_option` is a little weaker.** Every option is still run in some job. But eleven that choose the data or the image are now run in no self-calibration there, so one that was stored and then ignored would pass. All eleven still passed the earlier form of the test.
- The promises and SECURITY.md are unchanged. The other fault tests changed only in their imports and calls, and in the simulated log, which now works.
- **An outside judge of mosaics was wrong** to look for `residual` among a run's `products`, which lists `residual-N`. `residual` is a documented alias. A mosaic lay 2.3e-3 outside that judge's range, and 4e-5 once it had the residuals. Taking the highest N is right unless a clean went back to an earlier cycle, so asking for the alias is better.
- **Two reproductions contradict what was wanted, and the product is right.** One gives an H5parm of two directions and names neither; with a name, its image errs by 1e-7. The other cannot take the refusal of a polarised list.
