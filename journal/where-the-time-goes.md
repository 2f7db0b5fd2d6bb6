# Where the time goes

**The question.** In a whole self-calibration of 2,000 antennas on many machines, how far is each phase from the hardware's limit, and is the rest computing, sending, waiting or a tail?
One machine cannot tell, because its nodes share their cores and have no links.

**This is not the full size.** The true run has 400 TB on 4,000 cores. We can borrow at most 2,048 cores, with 32 GB of disk a machine, and the budget left would hold those for 20 minutes, which is less than one run.
It allows two runs on 64 machines of 8 cores, one before and one after a round of changes. They have the true run's 2,000 antennas, half of its pixels for each machine, and a sixtieth of its visibilities for each.
So fixed costs weigh far more here than they would there. The 1.1e11 visibilities are generated as they stream, at 118 ns each, and no disk holds them. Images go to Ceph, with a 4+2 code on the same machines.

    python -m benchmarks.time_spent record machine-I.csv                          # on machine I
    python -m benchmarks.large_selfcal karoo --seed 8117 --set dumps=14 --set sources=300 --set field=3.3 --record steps.jsonl
    python -m benchmarks.time_spent table steps.jsonl machine-*.csv

**The estimate**, written before the machines were started, is 670 s, of which the rehearsal gives 425 as its roofline.

    python -m benchmarks.rehearsal selfcal --nodes 64 --cores 8 --gib 31.3 --rack-nodes 4 --link 160 --generating 200 \
        --spread 0.2 --small-every 0 --set size=16384 --set channels=4000 --set dumps=14 --set field=3.3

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
