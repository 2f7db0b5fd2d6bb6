# Why gridders on 500 machines were idle for a quarter of a pass

In [the first three runs](five-hundred-machines.md#the-first-try), a gridder was busy for about 105 s of a 136 s pass. We had expected 86%, from a model that
gave each gridder its next unit at once. The coordinator, the store and the facet workers held nobody up for long. Samples of one gridder's stacks, and the
run's progress, showed where the 31 s went.

| | seconds |
|---|---|
| the generator of input sorts every dump once, to number its chunks. Each gridder does this at the start of each pass | 7 to 9 |
| making the coordinates of a unit that has no other ahead of it | a few |
| the tail, from a gridder's last unit to the last of all | about 13 |
| the facets finish, and write their tiles | 4 |

The first is not a cost of stored data, and its core is not idle. We still count it as idle, so that the figure means what it does in every other run.
Keeping the generator from pass to pass would hide it in repeats only, and hold memory that no plan counts.

## The tail

We drove the real scheduler with the real plan. Units took 2.8 times their estimate, with a spread of 17% between machines and 15% between units, which are guesses.
The figure is the mean idle time of a gridder while units stream, over four seeds.

| | units | exchange, GB | idle, s |
|---|---|---|---|
| as in those runs | 2,914 | 114 | 15.1 |
| with units queued sooner for a remote store, as had been added meanwhile for short passes | 2,914 | 114 | **23.8** |
| the same, but at most 1, 2 or 3 planned seconds sooner | 2,914 | 114 | 13.0, 13.9, 14.2 |
| 2 s, and plan as if late units took 1.5 times as long | 3,633 | 89 | 10.6 |
| 2 s, and twice as long | 4,477 | 128 | 8.7 |
| **2 s, and halve a unit that would end 0.4 planned seconds late, where the limit was 3% of the pass** | 3,223 | 86 | **11.9** |

The exchange jumps because the planner has two layouts of nearly equal cost. The second row would have been a step back that no small test showed: a unit of
15 s that waits behind another on a slow machine ends long after the rest. The limit of 2 s leaves short units as they were.

We chose the last row. The two above it give more, but they change the plan of every short pass too, and add up to half as many units again for a coordinator that
had little to spare. The last changes only passes in which a gridder has more than 13 planned seconds of work.

[On the machines](five-hundred-machines.md#the-second-try), gridders were then 79% busy in passes of 160 s. They were still idle for about 34 s of each, so the gain came from the
longer pass, and we cannot show that the tail became shorter. The generator's start grows with the dumps, and is the next thing to remove.
