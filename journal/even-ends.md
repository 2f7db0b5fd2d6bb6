# Ending a pass evenly, and what limits a vast cluster

## Slow machines

**Problem.** On [64 machines](where-the-time-goes.md), the last to finish a thinned pass was 2 to 9 s behind the median, and had lost 11 to 31% of its time to other tenants.
A pass there has two units for each gridder. A unit was repeated only after three times its expected length, so a machine at a third of its speed was never helped. Nor was a unit that waited behind another.

Among over 32 gridders, each node's pace in the pass now gives a forecast for every unit under way. Once a quarter of the gridders are idle, they repeat those that they can expect to finish first.
Offers to 64 hosts also went out only every 2.5 s, a pace that was set for calls through Ray. They now go every 0.5 s.

These are rehearsals of a thinned residual on 64 nodes with links of 160 MB/s and a listed model, with four seeds each. They are estimates.

| seconds of the step | before | with quicker offers | and with repeats |
|---|---|---|---|
| nodes differ by 20% | 11.8 to 12.1 | 10.4 to 11.3 | 10.3 to 11.3 |
| three are also three times as slow | 14.6 to 18.6 | 15.5 to 17.3 | 12.6 to 14.0 |
| and the data are generated, at 300 ns a visibility | 27.5 to 32.8 | 23.5 to 26.2 | 15.9 to 18.6 |

The cores alone would need about 4 s in the last row. Nearly 6 s of each figure are finishing. Plans know nothing of generating, so units with six times the usual visibilities begin late, and end last.

**Our first version made 1,000 nodes slower**, 100 s for 78. It repeated 4,470 units that only looked late because the coordinator was behind, and the search for overdue units then walked past all of them for every gridder. At most 128 are now repeated at once, and the search is made only now and then.

A node whose link was slow was also taken back after 10, 20 and 40 s, and each time cost a pass a facet. That hold now grows with the number of nodes. We did not measure its gain.

## The coordinator on 1,000 nodes

These are single rehearsals of one thinned residual with a dense model, on 1,000 nodes of 16 cores.

| estimated seconds | units | the step | the coordinator is busy | the busiest host needs | a lost leader adds |
|---|---|---|---|---|---|
| before | 32,422 | 78 to 80 | 56 to 59 | 60 | 45 |
| a first rule against halving late units; a job is pickled once | 14,428 | 72 | 34 | 32 | 27 |
| a greeting's answer has the finished units | 14,428 | | | | 24 |
| **the present rule, and all else at 2c0523b81** | 19,630 | **58** | 36 | 37 | **41** |

The planner had kept units long for the coordinator's sake, and then halved over half of them to even the pass's end. The first rule refused all such cuts or none, and left units too long. The present one makes the best few, but its row also has the faster towers.
The middle rows' leaders were struck by a script, and the others by `--faults`. Long units hid much of the loss, since gridders went on with them. So the step with a lost leader takes 99 s for 125, but the loss itself has hardly changed.
Pickling had been a tenth of the coordinator's own time. We did not rehearse it by itself. What is left is spread thinly: no other function has over 5%.

**The aim for a lost leader was 15 s, and is missed.** The new coordinator starts after 10 s. It then spends 14 s on 17,000 handshakes, 4 s on as many calls and 5 s in its own Python, while the hosts have nothing to pull.
Gridders go on with their units meanwhile. Between two processes with 2,000 connections, a first contact cost the caller 1.3 ms, of which 0.5 were outside OpenSSL. The rehearsal still charges 0.8.
So one connection for each worker cannot meet the aim. It would take one connection and one greeting for each node, or standbys that stay connected, at about 700 MB each. Adopting facets before all gridders have answered would gain about 7 s, by the rehearsal's timeline. None of these was built.

## The true run

These are single rehearsals of the self-calibration at 240f566cc, with `--small-every 0` and a dense model.

| estimated hours | 500 nodes of 8 cores | roofline | its limit | 1,000 of 16 | roofline | its limit |
|---|---|---|---|---|---|---|
| planning, and the export | 0.19 | | one core, and one client | 0.19 | | the same |
| 13 thinned passes | 0.35 | 0.21 | their starts and ends | 0.23 | 0.08 | the coordinator and the hosts |
| cleaning and restoring | 0.15 | | the 64 hosts | 0.09 | | the same |
| the density and the PSF | 0.39 | 0.38 | disks | 0.22 | 0.18 | disks, and the coordinator |
| the read | 0.51 | 0.49 | cores | 0.23 | 0.18 | uplinks |
| the delta | 0.18 | 0.16 | cores | 0.10 | 0.07 | the coordinator |
| all | **1.77** | 1.25 | | **1.08** | 0.51 | |
| the coordinator's loop is busy | 50% | | | 70% | | |
| gridders are busy | 69% | | | 33% | | |

**The coordinator misses its aim of half on 1,000 nodes**, where its loop also stalled once for 3 s. It needs about 1.8 ms for each unit, and a whole pass has over 150,000. Shorter passes only raise its share.
Most of that time is spent once for each call, so one call for all of a node's gridders is what we would build next.
