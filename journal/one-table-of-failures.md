# One table of failures

**Problem.** Each bug about sick nodes or poisonous runs had brought a tracker of its own: for nodes, for units and facets, for runs that kill facet workers,
for runs that pass their memory cap, and for leaders. Each kept its own counters and said in its own way when work was faulty. Some lived in a pass and some in the coordinator,
and a failed unit had to be told to two. Dispatchers on the nodes could not have reported into that.

**Design.** `scheduler/failures/` has one table, which is plain data and reads no clock. A row is some work, a node and an outcome. A failure also has a weight, which says how much it tells about its work.
It is filed under its work until that succeeds, and under its node until that succeeds at work of the same kind.
One pure function, `verdict(rows, quorum, progress)`, returns `CLEAR`, `RETRY`, `QUARANTINED`, `UNCONFIRMED` or `FAULTY`. The five rules for a verdict turned out to differ only in their numbers:

| Work | Failures that quarantine it | Not counted | Counted failures that make it faulty, if enough nodes agree |
|---|---|---|---|
| a unit | 2 | those before its quarantine | 4 |
| a facet | none | its first two deaths | 4 |
| a run whose facet worker dies | 3, with no progress | those before its quarantine or beside other runs, and [one long first try](bugs/long-trial-long-rest.md) | 4 |
| a run that passes its cap | 1 | those beside other runs, and its first alone | 2, on any nodes if it fits on no others |
| a leader's part of a step | none | | [one on each of two leaders, or 6 on one](bugs/leader-fails-a-run-on-its-own-word.md) |
| a read that finds damage | none | | [one on each node of the quorum](bugs/one-bad-read-discards-checkpoints.md) |

A death stops counting when an unrelated worker dies, and a failure that the store explains never counts.

**What stayed outside.**

- A node is sick after two errors or three failures that succeeded elsewhere. That is read from the same rows, but needs no quorum, so it is a predicate beside the verdict.
- Probing the store is an experiment, with a count of its own in one loop. Only its result is in the table.
- The reads that confirm damage use the verdict, but their rows last only for that question. A misreading is reported to the table.
- `service/second_opinions.py` is a signed protocol between API processes, which must work with no coordinator, and so cannot use its table.

**Options.** A log of every outcome, folded at each question, would be the purest, but a pass has a row for every unit, and every gridder asks. It was not built.
A table for each pass would have kept two records of one failure. With one, a pass that begins again clears its units' and facets' rows, which may still count against their nodes.
Rows must arrive in order and be dated by one clock, so a dispatcher's rows will have to be dated when they arrive.

**Checks.** The simulation is deterministic, so equal decisions give an equal digest.

| Check, on the old code and the new | Result |
|---|---|
| `--sick --seed 471001 --faults 3000` | 40 complete runs, no violation, the same digest |
| `--sick misreads --seed 471002 --faults 1500 --by-kind writes` | 55 complete runs, no violation, the same digest |
| `--sick --seed 471003 --faults 1000 --by-kind nothing` | 49 complete runs, no violation, the same digest |
| 500 random stories of 300 events, fed to real schedules and the coordinator's handler, comparing every verdict, rest and set of nodes after each event | all equal |

The last needs the old code, so its script was not kept.

**What failed.** The first campaign matched while `confirm_damage` raised at every call, because none of its 3,000 faults reached that function. Five scenarios caught it.
The table drops repeated excused rows, so that an outage cannot fill it. At first that also counted rows from before a quarantine, which shortened the head start of other nodes. Only the random stories saw it, in 2 of 500, and it now has a test.

**What changed.** The source is only about 20 lines shorter. A resting run's status now says that it is in quarantine, and for how long.
If two runs on one worker have each passed the cap three times alone, both now fail, where only the first did. Such runs are never placed together.
The trackers' unit tests are in `tests/scheduler/test_failing_nodes.py` and `test_failing_runs.py`, case for case. In the simulation's tests only imported names changed.
