# Outliers' shares passed a run's room and its owner's quota

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** With 10% of interference, a run that had reserved 0.5 MB stored 20 MB, and left its owner with five times her quota. It gave no warning.

**Cause.** The plan allowed 0.04 bytes for each visibility, which is about 1% of outliers. The data and the threshold decide the real size, and gridders wrote with no limit.

**Fix.** Each attempt at a unit is given a limit, which the run's grant covers, and its store refuses a write beyond that. The coordinator then raises every later limit to twice what that unit needed, extends the grant, and has the unit done again. If the room or the quota is lacking, the run frees its workers and waits, as any step does. A finished step is charged for what it really stored. `coordinator/passes/side_room.py` keeps that account.

**Test.** `tests/coordinator/test_room_for_shares.py`

**Cost.** If over about 1% of a unit's samples are outliers, the units that are under way at that moment are done twice. Units whose shares pass 4 MiB may be done again at each doubling, since they show only a part of their need.

**Not chosen.** Reserving for the worst case would take over a hundred times the usual need. Measuring after each unit would let one wave of gridders pass the quota.
