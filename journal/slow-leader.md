# A slow leader gives way, and its heir is ready

## The problem

At 513317c5 a leader that had a quarter of its CPU still renewed its lease, and kept its place. Small runs then took 18 s in place of 4, for as long as that lasted.
After a lost leader, the new coordinator began with 1.2 CPU seconds of imports, on a node that was busy gridding.

## Decisions

**A node is slow if its supervisor oversleeps.** Each takes the median of how late its threads last woke, and reports it. A leader gives way if that is over 20 ms while a standby's is under 5.
The coordinator's own delay was passed over, since a busy coordinator is late on any node, and leaders would take turns for ever. So was the facet workers' test calculation, since a leader may have no workers.
The supervisor sleeps for 0.13 s. By arithmetic, a sleep of 0.1 s falls into step with a CPU quota's period, and then always wakes on time.

**It stays on for 3 s, and 1 s more for each 50 nodes**, because an election stopped 1,000 nodes for 40 s. Without Redis there is no standby, and it stays.
That time doubles whenever a node has given way, until it has led for ten minutes without being slow. [An independent review](review-of-the-index-and-uploads.md) found that the lead could otherwise pass round for ever.
This finds a quota, or a virtual machine that is often not run. It does not find a processor that is merely slow, or one that other programs crowd, since a thread that wakes goes first.

**Each standby keeps a spare process** that has done the coordinator's imports, and has opened nothing. It takes 105 MiB. It is started after 10 s as a standby, so that neither a start nor a recovery pays for it.

## Measured

    python -m benchmarks.peak_faults leader-killed leader-slow --nodes 4 --cores-per-node 6 --seconds 11 --runs-per-second 4

These are three runs on 32 quiet cores, with the store in a folder and a self-calibration always running. Every small run's answer was right. With 40 to 54 of them in each, the slowest 1% is nearly the worst.

| the leader is | small runs | their median, s | their slowest 1%, s | that of uploads, s |
|---|---|---|---|---|
| killed | 131 | 4.4, 4.6, 5.6 | 8.3, 8.7, 9.1 | 0.15 to 0.19 |
| slow | 149 | 13.4, 11.3, 11.9 | 20.0, 16.7, 17.6 | 0.29 to 0.52 |

The aim was 12 s, which a slow leader misses. The release's code did not end within the 95 s allowed for a run, in any of three tries, and so gave no figures. Neither change was timed by itself.

In one run on four cores, with 0.8 small runs a second, the slow leader gave way after about 5 s, and the spare was starting passes 1.2 s after the election. The slowest of ten small runs took 3.8 s.
But passes were still placed on all three nodes, the slow one included. That is the likely cause of the miss, and the next step is to keep small runs off a node that reports itself slow.
