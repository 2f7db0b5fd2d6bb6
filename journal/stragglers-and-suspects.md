# Slow facet workers, and units that kill

## A slow facet worker is moved, or waited for; it is never skipped

The starting design let a laggard miss griddings and catch up by replay, so that the others go on.
We did not build that. A pass ends only when its last facet does, and the laggard must do the same
additions whenever it gets them, so skipping it saves no time, and every skipped unit is gridded
twice. Waiting costs other runs nothing, because a gridder whose outbox for one run is full takes
another's units. What does help is to take the facets away.

A backlog is no sign of a laggard: when facets are the bottleneck all have one, and so does a
worker that holds one facet more than the rest. So a worker is moved only if, over a window of 4 s
or more, gridders were idle for a quarter of the time and its seconds per byte were 3 times the
median of the others'. We wait for a fresh checkpoint for as long as has passed since the last one,
which is about what a replay would cost.

One run each, on a busy shared machine: 4 nodes of one core, 9e7 visibilities, 16 facets, and one
facet worker stopped for 0.45 s of every 0.5.

| | undisturbed | one slow worker | |
|---|---|---|---|
| invert | 16.0 s | 23.1 s | not moved: it nearly kept up (18.5 s against 15.5), then took 4.6 s over its tiles |
| predict | 14.1 s | 23.1 s | moved; the units under way were done again |

That is 44% and 64% more, against a target of 25% for one worker in 16. These passes are so short
that the window and the finish weigh heavily. Workers have since been given a probe, which finds
a slow one sooner: see [recovery and overload](recovery-and-overload.md).

In the same setting, checkpoints every 2 s (85 of them) made the invert take 17.2 s.

## Telling a poisonous unit from an unlucky one

A unit that kills its gridder must fail its run, and no number of outside kills may. Any limit on
deaths fails the second demand in the end, and Ray does not report the signal, which for the
out-of-memory killer would be SIGKILL anyway.

So a unit that has failed twice is tried alone, with a control: between trials its run pauses for
2, 4 and 8 times as long as the trial lasted, and the death of any other worker wipes the deaths from
its record. For kills at random times, x of them to a trial's length, and a single gridder, the
chance that a first failed trial goes on to a conviction is exp(-14x) (1 - exp(-x))^3, at most 4e-4
by calculation, and each further worker lowers it steeply. It cannot be zero: a fault that strikes
only ever while one unit runs is that unit's fault, as far as anyone can see.

Exceptions go the same way without the pauses. That also gives a damaged chunk its second reading,
on another node, in case the fault is one node's mount.

## Can the state machine fail?

`tests/coordinator/test_exactly_once.py` was run against seeded bugs. It caught a missing ledger check,
a missing fence, and deleting a named checkpoint. At first it missed "a restored facet's lost units
are not queued again", because its pass of 6 units was over almost as soon as any gridding had been
released. With 20 units and a small outbox it catches that too.
It still misses "a checkpoint is replaced by a poorer one", which a facet that always restores from
the named checkpoint does not produce. `tests/state/test_runs.py` tests that rule directly.

## Seen on real clusters, once each

Units that passed their gridder's memory cap after about 3 s failed their run in 71 s, and a small
run beside it completed. With 29 workers killed at random in 30 s, three concurrent runs on three
nodes all completed within 1e-6.
