# Behind a strong screen, the short schedule leaves more beside some bright points

State: open. Found by: the trials of [that schedule](../one-schedule.md#results), and an independent tester.

**How it showed.** Each row is one sky, with its noise over the thermal noise, and its worst artefact in sigmas. The first two have only two or three dumps, so their mean refraction is large.

| sky | before | now |
|---|---|---|
| the rehearsal's recorded one, at 13 degrees, against 6f4d27a4 | 1.12, 39 | 1.18, 111 |
| 640 antennas at 10 degrees, against 82e7f9f6, and before [the edges' fix](edge-point-rings-when-restored.md) | 1.11, 194 | 1.25, 305 |
| 260 antennas at 20 degrees, against 6f4d27a4 | 1.12, 10 | 1.25, 14 |

Three new mid-size skies were [far better than 6f4d27a4's](../the-short-schedule-on-real-machines.md#on-one-machine), and the run on 24 machines has 1.01 and 13.

**Cause,** in part. The model follows each step of the screens, and keeps a chequered pattern beside close points, which the second clean of the sample used to remove. The recorded sky already had 1.19 before the schedule changed, which was not traced.

**Tried in vain.** The schedule's page lists what failed. Nothing was tried for the pattern itself.

**Test.** None, since these skies take about ten minutes each. `python -m benchmarks.rehearsal.recording` refuses the first without `--anyway`.
