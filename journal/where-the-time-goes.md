# Where the time goes

**The question.** In a whole self-calibration of 2,000 antennas on many machines, how far is each phase from the hardware's limit, and is the rest computing, sending, waiting or a tail?
One machine cannot tell, because its nodes share their cores and have no links.

**This is not the full size.** The true run has 400 TB on 4,000 cores. We can borrow at most 2,048 cores, with 32 GB of disk a machine, and the budget left would hold those for 20 minutes, which is less than one run.
It allows a few runs on 64 machines of 8 cores, each after a round of changes. They have the true run's 2,000 antennas, half of its pixels for each machine, and a sixtieth of its visibilities for each.
So fixed costs weigh far more here than they would there. The 1.1e11 visibilities are generated as they stream, at 118 ns each, and no disk holds them. Images go to Ceph, with a 4+2 code on the same machines.

    python -m benchmarks.time_spent record machine-I.csv                          # on machine I
    python -m benchmarks.large_selfcal karoo --seed 8117 --set dumps=14 --set sources=300 --set field=3.3 --record steps.jsonl
    python -m benchmarks.time_spent table steps.jsonl machine-*.csv

**The estimate**, written before the machines were started, is 670 s, of which the rehearsal gives 425 as its roofline.

    python -m benchmarks.rehearsal selfcal --nodes 64 --cores 8 --gib 31.3 --rack-nodes 4 --link 160 --generating 200 \
        --spread 0.2 --small-every 0 --set size=16384 --set channels=4000 --set dumps=14 --set field=3.3

**The answer.** The run took 1,253 s at first, then 929 s on slower machines, and [lately 366 s](#with-the-short-schedule-at-d8d3c4ad) on quicker ones. That is 6.4, 3.8 and 2.9 times the limit, where the aim is 2. Each is one run, and every image had 1.01 times the thermal noise.

## How the tables are measured

Every machine samples its own counters twice a second. It has finished a phase when it has done 95% of its computing and sending in it, beyond what it does at rest.
The five shares are of all the cores' time, up to the moment when 90% of the machines had finished. Computing is the workers' own code. Disk is Ceph's CPU time and waiting for a disk. Stolen time went to other tenants.
Sending is all other busy time, and 5 of its points are there even at rest. The two columns of waits are the gridders' own count, and leave out what they fetch before a unit begins.
The last two columns compare the last tenth of the machines with the rest: their work as a percentage of the median, and their stolen time. Phases under 3 s are left out. A pause before a step, in which one machine plans it, has no meaningful tail.

## Before the changes, at 31a3362e

**The run took 1,253 s, which is 6.4 times its limit of 195 s.** The limit is the 100,000 core seconds that the workers computed, generating included, spread evenly over 512 cores.
It takes today's arithmetic as given. The links would need 370 s for the 3.8 TB that were sent, at about 160 MB/s each, but most of those bytes need not be sent.

The image had 1.01 times the thermal noise and met every aim against the true sky. We gave the machines back before the check of its counts had ended. They were held for 255 core-hours.

| phase | seconds | machines | half, s | 90%, s | last, s | computing, % | sending, % | disk, % | stolen, % | idle, % | awaiting facets, % | awaiting store, % | MB/s sent by each | work of the last, % | stolen from the last, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| before density | 56 | 64 | 0 | 0 | 0 | 1 | 5 | 1 | 4 | 89 |  |  | 3 | 0 | 4 |
| density: stream | 10 | 64 | 9 | 9 | 9 | 44 | 13 | 1 | 12 | 30 | 0 | 0 | 18 | 85 | 24 |
| density: finish | 10 | 64 | 3 | 4 | 8 | 3 | 9 | 4 | 13 | 70 |  |  | 19 | 109 | 39 |
| thin-psf: stream | 15 | 64 | 10 | 11 | 15 | 23 | 16 | 2 | 10 | 48 | 0 | 0 | 59 | 90 | 23 |
| thin-psf: finish | 13 | 64 | 7 | 9 | 13 | 2 | 10 | 3 | 9 | 76 |  |  | 55 | 97 | 19 |
| thin-dirty: stream | 13 | 64 | 9 | 11 | 12 | 33 | 13 | 2 | 10 | 43 | 0 | 2 | 62 | 99 | 31 |
| thin-dirty: finish | 10 | 64 | 7 | 7 | 9 | 2 | 11 | 3 | 11 | 72 |  |  | 66 | 99 | 22 |
| before model-1-1 | 9 | 41 | 5 | 9 | 9 | 1 | 7 | 1 | 5 | 86 |  |  | 5 | 223 | 4 |
| model-1-1 | 14 | 64 | 11 | 11 | 13 | 3 | 12 | 2 | 7 | 75 |  |  | 42 | 93 | 12 |
| gains-1-1: stream | 14 | 64 | 11 | 12 | 13 | 32 | 12 | 1 | 8 | 46 | 45 | 0 | 57 | 103 | 23 |
| gains-1-1: finish | 4 | 54 | 1 | 1 | 3 | 5 | 7 | 1 | 7 | 81 |  |  | 9 | 280 | 2 |
| residual-1-1: stream | 48 | 64 | 41 | 43 | 44 | 12 | 10 | 2 | 9 | 68 | 2 | 0 | 32 | 94 | 13 |
| residual-1-1: finish | 21 | 64 | 7 | 9 | 19 | 2 | 10 | 3 | 9 | 77 |  |  | 53 | 116 | 10 |
| model-2-1 | 40 | 64 | 21 | 29 | 38 | 2 | 9 | 2 | 10 | 76 |  |  | 21 | 106 | 14 |
| residual-2-1: stream | 53 | 64 | 47 | 48 | 50 | 11 | 9 | 2 | 11 | 68 | 3 | 0 | 30 | 93 | 24 |
| residual-2-1: finish | 24 | 64 | 10 | 18 | 21 | 1 | 8 | 2 | 10 | 78 |  |  | 31 | 119 | 11 |
| model-2-2 | 34 | 64 | 27 | 27 | 30 | 2 | 11 | 2 | 9 | 76 |  |  | 41 | 74 | 20 |
| residual-2-2: stream | 53 | 64 | 48 | 50 | 51 | 11 | 9 | 2 | 8 | 71 | 1 | 0 | 29 | 150 | 15 |
| residual-2-2: finish | 22 | 64 | 10 | 14 | 19 | 2 | 9 | 2 | 7 | 79 |  |  | 52 | 112 | 7 |
| model-3-1 | 15 | 64 | 12 | 13 | 14 | 3 | 13 | 2 | 7 | 74 |  |  | 39 | 93 | 14 |
| residual-3-1: stream | 42 | 64 | 36 | 38 | 40 | 14 | 10 | 2 | 8 | 66 | 3 | 0 | 37 | 152 | 12 |
| residual-3-1: finish | 18 | 64 | 9 | 10 | 15 | 2 | 11 | 3 | 10 | 73 |  |  | 71 | 119 | 5 |
| outliers: stream | 23 | 64 | 18 | 19 | 20 | 28 | 14 | 2 | 10 | 46 | 6 | 0 | 74 | 96 | 12 |
| before thin-image | 9 | 38 | 7 | 8 | 9 | 1 | 9 | 1 | 4 | 84 |  |  | 5 | 79 | 1 |
| thin-image | 52 | 64 | 35 | 37 | 49 | 2 | 10 | 2 | 10 | 76 |  |  | 58 | 104 | 10 |
| model-4-1 | 33 | 64 | 26 | 27 | 28 | 2 | 11 | 2 | 9 | 75 |  |  | 64 | 103 | 10 |
| psf-2: stream | 19 | 64 | 17 | 18 | 19 | 20 | 13 | 2 | 9 | 55 | 0 | 0 | 76 | 64 | 27 |
| psf-2: finish | 13 | 64 | 6 | 8 | 9 | 2 | 11 | 3 | 8 | 76 |  |  | 68 | 104 | 21 |
| residual-4-1: stream | 50 | 64 | 40 | 44 | 49 | 22 | 12 | 2 | 8 | 56 | 14 | 0 | 54 | 91 | 25 |
| residual-4-1: finish | 15 | 64 | 6 | 7 | 13 | 2 | 13 | 4 | 6 | 75 |  |  | 98 | 97 | 8 |
| before model-4-2 | 7 | 50 | 3 | 7 | 7 | 1 | 7 | 1 | 5 | 85 |  |  | 5 | 253 | 6 |
| model-4-2 | 20 | 64 | 15 | 16 | 19 | 3 | 11 | 2 | 11 | 73 |  |  | 34 | 76 | 26 |
| residual-4-2: stream | 66 | 64 | 60 | 61 | 62 | 18 | 11 | 2 | 9 | 60 | 4 | 0 | 43 | 98 | 11 |
| residual-4-2: finish | 23 | 64 | 9 | 12 | 21 | 2 | 10 | 3 | 7 | 79 |  |  | 59 | 116 | 15 |
| model-4-3 | 21 | 64 | 16 | 17 | 19 | 3 | 12 | 2 | 8 | 75 |  |  | 36 | 106 | 23 |
| psf: stream | 33 | 64 | 31 | 31 | 32 | 40 | 16 | 3 | 9 | 33 | 0 | 0 | 101 | 82 | 21 |
| psf: finish | 11 | 64 | 8 | 9 | 10 | 2 | 10 | 3 | 6 | 80 |  |  | 58 | 110 | 9 |
| residual-4-3: stream | 118 | 64 | 111 | 111 | 112 | 64 | 14 | 2 | 6 | 14 | 2 | 1 | 92 | 98 | 8 |
| residual-4-3: finish | 8 | 64 | 5 | 6 | 7 | 2 | 12 | 4 | 6 | 76 |  |  | 89 | 93 | 11 |
| before model-4-4 | 14 | 30 | 9 | 14 | 14 | 1 | 5 | 2 | 3 | 88 |  |  | 4 | 127 | 1 |
| model-4-4 | 22 | 64 | 16 | 18 | 21 | 4 | 11 | 2 | 8 | 75 |  |  | 32 | 97 | 23 |
| before residual-4-4 | 7 | 64 | 0 | 0 | 0 | 1 | 5 | 1 | 5 | 88 |  |  | 3 | 0 | 5 |
| residual-4-4: stream | 89 | 64 | 81 | 83 | 84 | 37 | 16 | 2 | 8 | 37 | 10 | 0 | 129 | 95 | 11 |
| residual-4-4: finish | 11 | 64 | 8 | 9 | 9 | 2 | 11 | 3 | 6 | 77 |  |  | 79 | 98 | 9 |
| model-4-5 | 18 | 64 | 14 | 15 | 17 | 2 | 9 | 2 | 7 | 80 |  |  | 39 | 90 | 11 |
| before image | 7 | 39 | 6 | 7 | 7 | 1 | 5 | 1 | 6 | 87 |  |  | 6 | 106 | 10 |
| image | 17 | 64 | 15 | 15 | 16 | 4 | 11 | 2 | 9 | 74 |  |  | 42 | 114 | 11 |
| the whole run | 1244 | 64 | 1176 | 1179 | 1182 | 16 | 10 | 2 | 8 | 64 |  |  | 48 | 101 | 6 |

**The machines mostly waited.** They were idle for 64% of the run, and computed for 16%. Only the exact read, `residual-4-3`, kept them busy. Profiles of five workers show what the rest waited for.

| seconds in all | what | for what |
|---|---|---|
| 312 | the streams of six thinned residuals | All 512 gridders read the same object of gains, so one OSD sent it 512 times. In the first, one gridder waited 25 s of 45. |
| 286 | nine rounds of minor cycles and two restorings | A host read back tiles that it or a neighbour had just written, one after another. It waited 17.5 s of one round's 40, and computed for 3. |
| 203 | the finishing of passes | Links were full for 8 s, with tiles on their way to Ceph and their read-back. A tail of up to 12 s followed. |
| 109 | pauses between steps | We took these for the planning of the next step, on one machine. |
| 5 to 10 a pass | gridders | Each sorted every dump again to count the generated chunks. Stored data do not pay that. |

**Why the last were last.** Tails are short while a pass streams, at 1 to 5 s. In about half of those phases the last machines had lost two to three times the usual time to other tenants.
The long tails are in finishing and in minor cycles, where the last machines had little more work or stolen time than the others. They were waiting for Ceph, in which every write needs six machines, so the slowest OSD sets the time.
One machine had a slow link. It was set aside three times and taken back each time, and a facet moved each time.

## After the changes, at 12dd91a1

The command, the seed and the sizes were the same. The changes were [shared reads](shared-reads.md), [listed models](listed-components.md), [packed tiles](packed-tiles.md), [fewer passes](fewer-passes.md) and [shifted bands](shifted-bands.md).
**These were other machines, and slower ones.** Generating took 178 ns on the leader, where it had taken 118, and 11% of the time was stolen, where it had been 8%. Seven machines began with a third to a half of their time stolen.

**The run took 929 s, which is 3.8 times its limit of 246 s** on these machines, counted as before. The image again had 1.01 times the noise and met every aim, and its counts were not verified.
The records of two machines were too large to fetch, so the table has 62. One of the two was among the most starved. The machines were held for 212 core-hours.

| phase | seconds | machines | half, s | 90%, s | last, s | computing, % | sending, % | disk, % | stolen, % | idle, % | awaiting facets, % | awaiting store, % | MB/s sent by each | work of the last, % | stolen from the last, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| before density | 82 | 62 | 0 | 0 | 0 | 1 | 5 | 1 | 9 | 85 |  |  | 3 | 0 | 8 |
| density: stream | 27 | 62 | 21 | 23 | 24 | 34 | 12 | 2 | 16 | 37 | 0 | 0 | 16 | 95 | 29 |
| density: finish | 18 | 61 | 9 | 11 | 17 | 2 | 6 | 1 | 11 | 80 |  |  | 6 | 313 | 28 |
| thin-psf: stream | 8 | 60 | 7 | 7 | 7 | 26 | 20 | 2 | 15 | 37 | 0 | 0 | 50 | 75 | 31 |
| thin-psf: finish | 12 | 62 | 5 | 6 | 10 | 4 | 11 | 5 | 22 | 59 |  |  | 50 | 123 | 47 |
| thin-dirty: stream | 9 | 60 | 8 | 8 | 8 | 38 | 18 | 1 | 16 | 27 | 0 | 12 | 48 | 77 | 41 |
| thin-dirty: finish | 10 | 62 | 4 | 6 | 8 | 4 | 10 | 4 | 17 | 65 |  |  | 45 | 111 | 46 |
| model-1-1 | 27 | 61 | 8 | 11 | 27 | 5 | 16 | 1 | 11 | 67 |  |  | 15 | 137 | 19 |
| gains-1-1: stream | 13 | 62 | 8 | 10 | 11 | 35 | 10 | 1 | 19 | 35 | 8 | 0 | 7 | 121 | 22 |
| gains-1-1: finish | 9 | 5 | 2 | 5 | 8 | 1 | 5 | 1 | 15 | 77 |  |  | 3 | 214 | 50 |
| residual-1-1: stream | 15 | 61 | 12 | 13 | 13 | 30 | 16 | 1 | 15 | 38 | 1 | 0 | 24 | 91 | 26 |
| residual-1-1: finish | 11 | 62 | 4 | 6 | 10 | 3 | 7 | 2 | 13 | 75 |  |  | 16 | 134 | 13 |
| model-2-1 | 10 | 60 | 6 | 7 | 9 | 8 | 19 | 1 | 10 | 62 |  |  | 5 | 133 | 23 |
| residual-2-1: stream | 12 | 61 | 10 | 11 | 12 | 37 | 10 | 1 | 19 | 32 | 3 | 0 | 26 | 88 | 32 |
| residual-2-1: finish | 11 | 62 | 4 | 6 | 10 | 3 | 8 | 3 | 19 | 67 |  |  | 18 | 140 | 33 |
| model-2-2 | 12 | 61 | 6 | 8 | 10 | 7 | 17 | 1 | 11 | 63 |  |  | 6 | 123 | 39 |
| residual-2-2: stream | 14 | 62 | 11 | 12 | 13 | 35 | 10 | 1 | 12 | 42 | 2 | 0 | 26 | 90 | 32 |
| residual-2-2: finish | 8 | 62 | 3 | 4 | 7 | 5 | 8 | 3 | 13 | 70 |  |  | 23 | 122 | 42 |
| model-3-1 | 7 | 62 | 5 | 5 | 6 | 3 | 18 | 1 | 12 | 66 |  |  | 6 | 123 | 13 |
| outliers: stream | 11 | 62 | 8 | 10 | 10 | 39 | 9 | 1 | 16 | 34 | 3 | 0 | 16 | 105 | 23 |
| outliers: finish | 3 | 6 | 0 | 3 | 3 | 1 | 5 | 1 | 10 | 82 |  |  | 3 | 473 | 49 |
| thin-image | 15 | 62 | 11 | 12 | 14 | 4 | 16 | 3 | 13 | 64 |  |  | 26 | 110 | 48 |
| model-4-1 | 7 | 62 | 5 | 5 | 7 | 9 | 11 | 1 | 9 | 70 |  |  | 6 | 102 | 38 |
| psf-2: stream | 12 | 62 | 10 | 11 | 11 | 33 | 13 | 1 | 14 | 39 | 0 | 0 | 76 | 69 | 39 |
| psf-2: finish | 11 | 62 | 5 | 7 | 9 | 3 | 10 | 4 | 16 | 66 |  |  | 46 | 116 | 47 |
| residual-4-1: stream | 23 | 62 | 19 | 20 | 21 | 51 | 13 | 1 | 12 | 23 | 1 | 0 | 32 | 76 | 34 |
| residual-4-1: finish | 20 | 62 | 10 | 13 | 19 | 2 | 6 | 2 | 9 | 81 |  |  | 16 | 134 | 35 |
| model-4-2 | 20 | 62 | 9 | 11 | 18 | 6 | 16 | 1 | 14 | 62 |  |  | 11 | 110 | 40 |
| psf: stream | 91 | 62 | 83 | 86 | 87 | 24 | 11 | 1 | 13 | 50 | 0 | 0 | 49 | 96 | 20 |
| psf: finish | 41 | 62 | 14 | 26 | 37 | 2 | 7 | 2 | 12 | 77 |  |  | 14 | 151 | 13 |
| residual-4-2: stream | 188 | 62 | 179 | 181 | 182 | 61 | 10 | 2 | 10 | 17 | 0 | 2 | 26 | 93 | 16 |
| residual-4-2: finish | 11 | 62 | 5 | 6 | 10 | 3 | 12 | 5 | 16 | 64 |  |  | 60 | 144 | 31 |
| before model-4-3 | 8 | 38 | 1 | 3 | 7 | 2 | 30 | 2 | 11 | 55 |  |  | 4 | 272 | 4 |
| model-4-3 | 12 | 62 | 8 | 9 | 10 | 11 | 14 | 1 | 11 | 63 |  |  | 17 | 112 | 29 |
| residual-4-3: stream | 82 | 62 | 77 | 78 | 79 | 69 | 12 | 1 | 8 | 10 | 1 | 0 | 53 | 86 | 16 |
| residual-4-3: finish | 24 | 62 | 7 | 11 | 22 | 2 | 8 | 3 | 11 | 76 |  |  | 33 | 114 | 13 |
| model-4-4 | 6 | 62 | 5 | 6 | 6 | 3 | 20 | 3 | 8 | 66 |  |  | 13 | 94 | 4 |
| image | 12 | 62 | 9 | 9 | 11 | 6 | 11 | 3 | 10 | 71 |  |  | 38 | 104 | 32 |
| the whole run | 912 | 62 | 857 | 858 | 860 | 28 | 10 | 2 | 11 | 50 |  |  | 24 | 93 | 18 |

| seconds | before | after |
|---|---|---|
| a residual on the thin sample, with its finishing | 60 to 77 | 22 to 26 |
| all rounds of minor cycles, and restoring | 286 | 128 |
| all finishing | 203 | 189 |
| accepting and planning the run | 64 | 98 |
| other pauses between steps | 53 | 8 |
| the streams of the density, PSF, read and delta of all the data | 250 | 388 |
| TB sent | 3.8 | 1.4 |

**The passes over all the data were slower.** The read computed for 1.5 times as long, which is the ratio of the two times for generating, so we put that down to the cores. The PSF's pass took three times as long, and the cores explain only half of that.
Its hosts waited for their pulls from gridders, and the leader four times tried to move the facets of a starved machine. We cannot rule out that a change made this worse.

## What stood in the way at 12dd91a1

- **Starved machines set every short phase.** The last tenth had lost 20 to 50% of their time in most phases, where all had lost 11%. Half of the machines finish an image in 4 s, and the last in 10. Each holds a facet and an OSD, and only a gridder's units are repeated elsewhere. Facets leave a slow host only in the middle of a long pass.
- **Exact images go to Ceph at the links' rate**, and are read back before the next step begins. Storing them beside that step was not tried.
- **The run is planned on one machine**, for 82 s, while 85% of the cores idle. We did not profile that. The rehearsal plans stored data of this size in 4 s, so most of it is probably the summarising of generated chunks.
- **The long passes compute**, for 61 to 69% of the time, and send for 10 to 12%. In the true run they are most of the time, so it is [the gridders' arithmetic](gridders-limits.md) that matters there.

## With the short schedule, at d8d3c4ad

The command, the seed and the sizes were again the same. The changes were [dealt sums](dealt-sums.md), [a generated table and its chunks](generated-table.md), [cheaper rounds](cheaper-rounds.md), [the finishing of passes](finishing-passes.md), [starved hosts](starved-hosts.md) and [one schedule](one-schedule.md).
**Much of the gain is not theirs.** These machines were quiet: under 1% of their time was stolen, where it had been 11%. Generating took 79 ns, where it had taken 178, and we had made it only about a sixth quicker. So no machine was starved, and the run says nothing about that.

**The run took 366 s, which is 2.9 times its limit of 125 s.** The aim for this round was 2.5. The limit is the 63,800 core seconds that the workers computed, over 512 cores. It fell too, partly because gridders no longer fight over generating.
The image had 1.01 times the noise and a worst artefact of 6 sigma, met every aim, and was called good. **Its counts and checksums were verified.** The machines were held for 124 core-hours.

| phase | seconds | machines | half, s | 90%, s | last, s | computing, % | sending, % | disk, % | stolen, % | idle, % | awaiting facets, % | awaiting store, % | MB/s sent by each | work of the last, % | stolen from the last, % |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| before density | 7 | 64 | 0 | 0 | 0 | 0 | 2 | 1 | 0 | 97 |  |  | 2 | 0 | 0 |
| density: stream | 6 | 64 | 6 | 6 | 6 | 48 | 15 | 1 | 0 | 36 | 0 | 0 | 19 | 96 | 0 |
| density: finish | 16 | 64 | 6 | 7 | 15 | 12 | 14 | 2 | 0 | 72 |  |  | 37 | 122 | 0 |
| thin-psf: stream | 3 | 64 | 3 | 3 | 3 | 25 | 22 | 2 | 0 | 51 | 0 | 0 | 89 | 101 | 0 |
| thin-psf: finish | 3 | 63 | 2 | 2 | 3 | 9 | 19 | 6 | 0 | 66 |  |  | 156 | 115 | 0 |
| thin-dirty: finish | 3 | 63 | 2 | 3 | 3 | 12 | 19 | 5 | 0 | 63 |  |  | 158 | 114 | 0 |
| model-1-1 | 5 | 63 | 4 | 5 | 5 | 5 | 35 | 1 | 0 | 59 |  |  | 30 | 96 | 0 |
| gains-1-1: stream | 4 | 63 | 4 | 4 | 4 | 37 | 10 | 1 | 0 | 51 | 12 | 0 | 13 | 94 | 0 |
| residual-1-1: stream | 5 | 64 | 5 | 5 | 5 | 33 | 15 | 1 | 0 | 50 | 2 | 0 | 49 | 99 | 0 |
| residual-1-1: finish | 3 | 63 | 2 | 2 | 3 | 7 | 10 | 3 | 0 | 79 |  |  | 54 | 122 | 0 |
| model-2-1 | 4 | 63 | 4 | 4 | 4 | 7 | 24 | 1 | 0 | 68 |  |  | 24 | 83 | 0 |
| residual-2-1: stream | 4 | 64 | 4 | 4 | 4 | 40 | 11 | 1 | 0 | 48 | 1 | 0 | 55 | 96 | 0 |
| residual-2-1: finish | 4 | 63 | 2 | 3 | 3 | 9 | 10 | 3 | 0 | 78 |  |  | 49 | 130 | 0 |
| model-2-2 | 6 | 64 | 3 | 4 | 6 | 7 | 20 | 1 | 0 | 72 |  |  | 10 | 133 | 0 |
| residual-2-2: stream | 8 | 64 | 7 | 8 | 8 | 30 | 11 | 1 | 0 | 58 | 10 | 0 | 48 | 85 | 0 |
| residual-2-2: finish | 6 | 64 | 2 | 2 | 6 | 7 | 10 | 3 | 0 | 80 |  |  | 52 | 170 | 0 |
| model-2-3 | 4 | 64 | 3 | 4 | 4 | 5 | 27 | 1 | 0 | 67 |  |  | 8 | 153 | 0 |
| residual-2-3: stream | 5 | 64 | 4 | 4 | 5 | 42 | 13 | 1 | 0 | 44 | 4 | 0 | 62 | 99 | 0 |
| residual-2-3: finish | 6 | 64 | 2 | 3 | 6 | 8 | 10 | 3 | 0 | 79 |  |  | 52 | 142 | 0 |
| outliers: stream | 5 | 64 | 4 | 5 | 5 | 34 | 10 | 2 | 0 | 54 | 2 | 0 | 32 | 117 | 0 |
| thin-image | 7 | 64 | 6 | 7 | 7 | 5 | 16 | 3 | 0 | 77 |  |  | 44 | 108 | 0 |
| psf-2: stream | 5 | 64 | 4 | 4 | 4 | 37 | 17 | 1 | 0 | 44 | 0 | 0 | 129 | 97 | 0 |
| psf-2: finish | 5 | 64 | 3 | 3 | 4 | 10 | 17 | 4 | 0 | 69 |  |  | 147 | 102 | 0 |
| residual-4-1: stream | 10 | 64 | 10 | 10 | 10 | 52 | 17 | 1 | 0 | 30 | 1 | 0 | 73 | 91 | 1 |
| residual-4-1: finish | 5 | 64 | 2 | 2 | 5 | 6 | 9 | 3 | 0 | 82 |  |  | 42 | 164 | 0 |
| model-4-2 | 6 | 64 | 5 | 5 | 5 | 7 | 24 | 1 | 0 | 68 |  |  | 19 | 120 | 0 |
| psf: stream | 37 | 64 | 34 | 35 | 36 | 32 | 16 | 1 | 0 | 51 | 0 | 0 | 111 | 103 | 0 |
| psf: finish | 10 | 64 | 2 | 3 | 10 | 7 | 16 | 5 | 0 | 73 |  |  | 117 | 108 | 0 |
| residual-4-2: stream | 70 | 64 | 67 | 68 | 68 | 78 | 12 | 2 | 1 | 7 | 0 | 0 | 59 | 102 | 1 |
| residual-4-2: finish | 7 | 64 | 2 | 3 | 6 | 9 | 18 | 5 | 0 | 67 |  |  | 131 | 119 | 0 |
| model-4-3 | 8 | 64 | 7 | 7 | 8 | 6 | 24 | 2 | 0 | 68 |  |  | 21 | 129 | 0 |
| residual-4-3: stream | 60 | 64 | 57 | 57 | 57 | 52 | 13 | 1 | 0 | 34 | 24 | 0 | 80 | 98 | 0 |
| image | 6 | 63 | 6 | 6 | 6 | 5 | 12 | 3 | 0 | 80 |  |  | 57 | 121 | 0 |
| the whole run | 360 | 64 | 334 | 336 | 345 | 36 | 13 | 2 | 0 | 49 |  |  | 59 | 101 | 0 |

| seconds | at 12dd91a1 | now |
|---|---|---|
| accepting and planning the run | 98 | 12 |
| a residual on the thin sample, with its finishing | 22 to 26 | 8, or 11 to 14 with a trial of screens |
| all rounds of minor cycles, and restoring | 128 | 52 |
| all finishing | 189 | 73 |
| the streams of the density, PSF, read and delta of all the data | 388 | 171 |
| TB sent | 1.4 | 1.35 |

## What stands in the way

To reach 2.5 times the limit the run must lose 55 s, and to reach 2 it must lose 115. The cores were idle for 49% of it.

| seconds beyond the arithmetic | where | the measurement |
|---|---|---|
| 67 | the finishing of 14 passes | The cores are 63 to 82% idle, and links carry up to 158 MB/s of tiles to Ceph and back. A solve's tail of 3 to 4 s is one host's fit, with 1.4 to 1.7 times the median's work. The density and the PSF have tails of 8 and 7 s, which we did not trace. |
| 48 | nine rounds and two restorings | They compute for 5 to 7% of the time, and spend 12 to 35% in the kernel. A profile of one host put most of its kernel's time on zeroing fresh pages, which these virtual machines take from their host. |
| 35 | the streams of the density and of ten passes over samples | Each lasts 3 to 10 s, and is half idle. |
| 29 | the delta | Gridders awaited the facets' model for 24% of it. One facet was also moved, and 684 units were gridded again. We fetched the wrong machine's log, so we do not know whether that host was slow. |
| 25 | the stream of the PSF | Its gridders were busy for 28% of it, while 4.4 million contributions crossed links of 111 MB/s. |
| 15 | the read | It computes for 78% of the time. |
| 12 | accepting and planning | One machine does each. |

A trial of screens, which this sky does not have, took two passes and a round, or about 20 s of those.
**So fixed costs now set this run's time:** it has 25 steps, and a sixtieth of the true run's visibilities for each machine. They weigh far less in [the true run](the-true-run.md), which is bound by its arithmetic and its disks.
