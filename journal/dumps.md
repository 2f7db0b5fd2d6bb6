# Dumps whose rows differ in time

**Problem.** A dump was a distinct `TIME`, or a cluster of them under half a second wide. Averaging moves the time of a partly flagged row by seconds. Each such time became a solution interval with a few baselines, and was flagged: 11 to 74% of the data in an independent review's sets.

| option | outcome |
|---|---|
| Give each row its dump's time at ingest | Not built. Exports check `TIME` and look gains up by it, and files that were averaged apart would disagree |
| Cluster the distinct times by their gaps | Rejected on paper. With dumps at 0 and 40 s, rows at 18 and 22 s are the nearest pair, and belong apart. A form of it serves data that declare only times and a length |
| The longest length, after baseline-dependent averaging | Not built. Every gain would be as slow as the shortest baseline's rows |
| The time that most baselines share is a middle, and claims those within 0.75 of its length | Chosen |

Ingest stores the middles in the contents, and rows keep their own times. It looks for them only if times are nearer than the stated length, or there is none, and then keeps at most 2^20 rows, of baselines chosen by a hash.
A row's length is limited by the step to the next on its baseline, since files overstate it or leave it out. MSv4 has no length for each row, and so uses that step alone.

**What failed.** Two first forms were wrong, and both were on the main line for some minutes.

- Rows with no lengths and no shared times were grouped by their baselines' steps. Nothing shows dumps there, so each time now counts, as before.
- The ALMA set `hd142b9` understates its lengths: 0.01 s, which is less than its baselines differ. Its 149 dumps became 583, and self-calibration gave up its gains. Tight clusters of middles are now joined too. Only the real data showed this.

**Not changed.** Ingest still cuts its blocks for sorting at any change of time, which affects no result. Redundant baselines count as one neighbour of an outlier only if their times are equal.
Observations that were stored earlier have no middles. Their times are joined by the stored `interval`, which can give a very short row to the dump before, and `--interval` still counts their distinct times.

## The rule for rows whose times differ

**The rows of a dump may differ in `TIME`**, as after averaging. Ingest takes the time that most baselines share as a dump's middle, with their `INTERVAL` as its length, and each row belongs to the nearest middle.
After baseline-dependent averaging, dumps therefore have the commonest length. Pushed data can declare `middles` or an `interval` in their contents. Over 131,072 dumps need `--seconds`.
