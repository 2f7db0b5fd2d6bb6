# One driver for real faults

There were two harnesses. `tests/faults` had a deck of faults, users of the product's client and a checker.
`tests/audit` had users who speak plain HTTP, a judge with its own formulae, and a second driver that borrowed the deck.
Only the first ran in `make chaos` or could load separate machines, so self-calibration, quotas and drains met real faults
only when somebody remembered.

| option | verdict |
|---|---|
| Merge the users and judges too | No. The audit's worth is that it shares no data, client or reference with the product |
| Run the two drivers one after the other | No. Each fault would be written twice, and a load on separate machines would need two sets of faults |
| One cluster and one deck, with both sets of users, each with its own record and judge | Chosen |

`python -m tests.faults` now has `campaign`, `load`, `check`, `corners` and `commands`.

## What became of the audit's driver

| before | now |
|---|---|
| `network` | `campaign`. The audit's users also meet damage to other users' chunks and checkpoints, which they did not before |
| `signals` | `campaign --cluster plain --only random-signal --overlap 1 --rest 12`, with the same targets, signals, pauses and odds |
| `--strand`, `--aim`, `--imagers`, `--astronomers`, `--calibrators`, `--facet-memory` | the same options |
| `--seconds` | `--faults`. A campaign ends after a number of faults, and not after a time |
| One lane for faults that could destroy a copy, and one for the rest | Two lanes, with a lock on each thing that such faults share |
| Drains were a third lane in `network`, and a fifth of the faults in `signals` | A lane of their own in both |
| `signals` found nodes by `skyfacet nodes --json` | It finds them as the other faults do. `commands` still uses that command |
| After `signals`, stopping `up` must leave no process within 20 s | The same, after every campaign on `up` or `plain` |

No tolerance or time limit changed. Each set of users has 300 s to finish, although they now compete. With the audit's
users, a gridder's reads are delayed by the audit's 0.1 s, and without them by 0.25 s as before. The campaigns in
`make test` run without the audit, on their old seeds and workloads.

## A review of three changes to the judges

**Suspended runs (3238c50).** A run whose chunk is deleted used to fail, and is now suspended. The users were changed to
cancel any suspended run, and the checker to excuse a suspension that names any damaged object. That was weaker in two ways. A run that was suspended
for a corrupt chunk, which must fail, would have passed. And nothing showed that a suspended run ever resumes.
Now the history says how each object was damaged. Only a deletion excuses a suspension, and only a flipped bit excuses a failure.
A new fault, `withhold-chunk`, deletes a chunk and puts it back after 25 s. Users do not cancel for it, so the run must
complete with the right answer. 3c3f99c and 5abaf61 changed neither harness.

**Self-calibration's safeguards (a09fb89).** The judge took `amplitudes_applied` and `phase_significance` from the run.
A run that never applied amplitudes, or that reported a wrong significance, would have passed, though every amplitude
had been checked before. Now the judge works out both significances and the amplitudes' share from the data, and holds the choice
to the documented rules. A run on data with clear gain errors must also end with gains applied. Two new tamperings show that the
first two checks can fail. One limit remains: when the model's flux has settled, the judge allows amplitudes but does not demand them.
ae06163 changed neither harness.

**Cleaning on one facet.** Facets under 128 pixels are no longer cleaned apart, so the audit's 64-pixel self-calibrations
came to use one. Its 640-pixel cleans still use 4 or 9, but they are never thinned. The hooks now lower the limit to 16
pixels, as they already do for the size of units, and the verdict counts the cleans that were on several facets.

## What the driver found

| seed | command | faults | runs | violations |
|---|---|---|---|---|
| 81 | `campaign --faults 16` | 19 | 28 | 411 chunks did not read back |
| 82 | `campaign --cluster plain --only random-signal --faults 5` | 7 | 114 | 1,087 chunks did not read back |
| 83 | `campaign --faults 40`, after the fix | 51 | 74 | 0 |
| 84 | `corners` | | | 0 of 7 checks |
| 85 | `commands` | | | 0 of 61 checks |
| 86 | `load`, on a cluster that was started apart | 0 | | 0 |
| 87 | as 82, after the fix | 7 | | 0 |

**A chunk did not read back as it was sent.** The API decoded it and encoded it again, which works out afresh the bits that mark rows with
weight. A sender may set all of those. The product's own client never does, so only the audit could see it. The API now returns the stored bytes (21f62ca),
and a short audit runs with the other tests.

**The planted bug `non-atomic-chunk` had stopped working.** It turned off the checksum in a module that no longer reads predicted chunks. It is now
planted in the one that does.

The audit's judge takes longer than the campaign, because its direct sums run on one core. On `plain`, nothing slows the passes, which are now so short that
few faults land inside one: in seed 82 no facet was restored, against 34 runs and steps in seed 83.

## Tests that raced the end of a pass

Many tests wait until a pass has saved some work, and then apply a fault. A faster transform made the pass end first. A longer workload would only
put that off, and a hard stop on the last units would keep a paused or drained pass from winding down. So `tests/support/holds.py` makes each
unit of a held run wait, for longer the longer the pass has lasted, until the test releases it. The workloads and assertions are as before, and
`under_way` and `streaming` now fail unless the run is being held.

In one trial under a load of 90, a step counted two facets as moved and none as restored, although their worker was killed. The likely cause is that the
worker had been judged slow just before. Reading that code showed that a facet which dies while it is being moved was not counted as restored, which is fixed. Facet
workers also report a steady speed while a run is held.
