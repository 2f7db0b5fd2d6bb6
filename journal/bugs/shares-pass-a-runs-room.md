# Outliers' shares passed a run's room and its owner's quota

State: partly fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** With 10% of interference, a run that had reserved 0.5 MB stored 20 MB, and left its owner with five times her quota. It gave no warning.

**Cause.** The plan allowed 0.04 bytes for each visibility, which is about 1% of outliers. The data and the threshold decide the real size, and gridders wrote with no limit.

**Fix.** Each attempt at a unit is given a limit, which the run's grant covers, and its store refuses a write beyond that. The coordinator then raises every later limit to twice what that unit needed, extends the grant, and has the unit done again. If the room or the quota is lacking, the run frees its workers and waits, as any step does. A finished step is charged for what it really stored. `coordinator/passes/side_room.py` keeps that account.

**Test.** `tests/coordinator/test_room_for_shares.py`

**Cost.** If over about 1% of a unit's samples are outliers, the units that are under way at that moment are done twice. Units whose shares pass 4 MiB may be done again at each doubling, since they show only a part of their need.

**What is left.** A pass that begins again repeats the units that no checkpoint holds, and their first objects stay uncounted until the run's sweep. After nine waits for room, an independent review found 38.5 MB under a quota of 30 MB. Those objects cannot yet be told from the ones that a checkpoint names, as in [the bug of damaged shares](damaged-shares-fail-a-run.md). Counting all that earlier passes had reserved would be safe, but could keep a run that fits from ever ending. This has no test yet.

**Not chosen.** Reserving for the worst case would take over a hundred times the usual need. Measuring after each unit would let one wave of gridders pass the quota.
