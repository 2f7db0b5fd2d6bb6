# The promises, checked after the work on speed

An independent checker recorded four trials, with 107 faults in about 20 minutes, and found no breach. So short a check does not rule out rare errors.
The last two trials ran the sources of fd8a5829. The method is that of [the check at format 7](promises-at-format-7.md): unchanged programs as separate
processes, each machine in its own network namespace, and a judge that imports nothing of Skyfacet.

| commit | cluster | load | faults | requests | runs |
|---|---|---|---|---|---|
| 2af9221d | five nodes, a folder | ingests, inverts, predicts, cleans, cubes, solves, self-calibrations and regrouping | 30 | 14,617 | 131 complete, 3 cancelled |
| 68e365b4 | five nodes, a folder | one solve of 2,048 antennas in 190 units, repeated, and images through its gains | 33 | 3,199 | 14 complete |
| fd8a5829 | four nodes on Ceph's four machines | ingests, inverts, predicts, cleans, solves, and a default self-calibration with screens, repeated | 32 | 10,401 | 67 complete, 2 cancelled |
| 0114befc | four nodes, a folder | a solve of 2,048 antennas and 40 channels, and a self-calibration that stores outliers' shares, both repeated | 12 | 1,913 | 23 complete |

In 35 of the faults a node was starved: it ran for a 6th to a 25th of the time, for 20 to 40 s, and in nine of them so did its OSD. Meanwhile workers, coordinators, nodes, leaders,
members of etcd, storage machines and the whole site were killed, paused, cut off or restarted. Links were reset, disks emptied or rolled back, and caches damaged. Users paused runs too.
Facets were moved in every trial, and the logs of the first three, which were searched, show that nodes were found slow. The solves were sized so that a block's sums (second trial) and the bandpass's (fourth)
are dealt among facets. That follows from the thresholds in the code, since nothing reports it.

## Verdicts

- **Images are right, and count each chunk once.** The worst error against ducc0 was 1.6e-7, and the manifests' counts were exact.
  Each repeated self-calibration's residual was within 8.1e-9 of the transform of its exported data.
- **Complete means durable, and a crashed run resumes.** Every run completed unless it was cancelled, and no finished product changed.
- **A predicted chunk is whole and correct, or absent.** This held for 2,152 chunks. The worst error of a prediction was 1.8e-7.
- **Accepted data are never dropped.** None of 4,842 acknowledged chunks went missing, and the 2,112 that were read back were unchanged. No answer was 500.
- **Progress never goes back or overstates.** It was compared with the store 1,668 times.
- **Faults change no decision.** The 14 repeated solves gave exactly the gains of the calm one. The eight repeated self-calibrations took the calm one's steps,
  and gave its gains and model exactly, and its image to 5.9e-11.

## Planted errors

Thirteen kinds of error were planted in a copy of the first record, nine of them in the third, and four in each of the others. They included wrong pixels of an invert (by 4e-6), of residuals
and of a restored image, a wrong predicted value, a visibility counted twice, a changed chunk, a renamed step, and progress that fell or overstated. The judges named them all.
One plant was at first missed because it was no error: it set progress to 0.001 after answers of 0. It now needs an earlier, higher answer.
Nothing was planted in the comparisons that the repeated jobs make for themselves, with ducc0 and with their calm runs.

## What was not covered

- **Gains kept on the nodes' disks.** Only tables of over a hundred megabytes take that path, and none here was so large.
- Dealt sums with screens or directions, or on Ceph. The residual that the second trial's solves also made was not compared with anything.
- Whether tiles really avoided the slow OSDs, and when expired tiles were deleted. Only the answers were judged, and that what users deleted was freed.
- Whether the short schedule makes as good an image as the long one. It was held only to itself and to its exported residual.
- Real machines, power cuts, syncing (the folder was in memory), S3, damaged checkpoints, wrong clocks, upgrades, restores, quotas, faults that last for minutes, mosaics and polarisation.

The second trial was begun again after three faults, since its plan had too few units for helpers. That first record was not judged.
