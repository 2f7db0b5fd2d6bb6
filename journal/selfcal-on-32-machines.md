# A self-calibration on 32 machines

**The question.** Does the rehearsal tell the truth about a self-calibration, and does a real one of 2,000 antennas and 16,384 pixels reach the noise while a rack is destroyed?
One machine cannot answer it. Its largest self-calibration had 2,048 pixels, the planner has never chosen shards by itself on real nodes, and no rack has been lost with real links.

**The estimate.** Generating 1,000 sources took 550 ns a visibility here, which is over twice the pass's own work, so the run has 14 dumps in place of 98. That is 1.1e11 visibilities, and the fewest that take the true run's schedule.

    python -m benchmarks.rehearsal selfcal --nodes 32 --cores 8 --gib 31.3 --rack-nodes 4 --link 200 --generating 550 \
        --small-every 0 --set size=16384 --set channels=4000 --set dumps=14

It gives 37 minutes without a fault. For 24 dumps it had given 49 before the machines were started. That for 14 has the same settings, and was begun before the run.

The first rehearsal was refused, since a node of 8 cores and 32 GiB gave its gridders only 1.2 GiB. They now get 2.

## The machines

There were 32 virtual machines of 8 AMD EPYC cores and 31 GiB, in eight racks, with five voters and an OSD of 16 GB on each. The code was de236640 with those larger gridders. The data were generated, at 340 to 380 ns a visibility, and only results were stored.
Their links are tunnels that use their own cores, and carried 97 to 396 MB/s. Some machines lost up to half of their processor time to other tenants. Every figure is from one run. The machines were held for 356 core-hours.

## 16,384 pixels: not finished

| steps | estimate, s | measured, s |
|---|---|---|
| density | 23 | 45 |
| thinned PSF and dirty image | 26, 34 | 33, 31 |
| thinned solve | 51 | 70 |
| each thinned residual that solves | 72 to 75 | 109 to 135 |
| each round of minor cycles | 16 | 19 to 27 |
| outliers, and restoring | 60, 21 | 76, 23 |
| the whole PSF | 169 | 196 |
| from acceptance to that PSF | about 960 | 1,246, with three steps fewer |

**The store then filled, by our mistake.** The run kept about 99 GB of tiles, and a false start had left 13 GB of chunks, where the site held 130 GB at most.
Checkpoints were already being skipped, with a warning, when the leader's rack was destroyed in the first full residual. A standby went on with the run 11 s later.
But without that rack the store had no room for the pass's result, so we cancelled the run.

Meanwhile the coordinator moved the shards of three hosts for being slow, although none could be saved, and the pass hardly advanced for four minutes. Such a precaution is now called off if its checkpoint fails or is late, and none is tried until that shard has been saved.
A shard with under 5 s of work still moves without one. [The room and the progress](what-a-run-keeps.md) have a page of their own.

## 8,192 pixels, on the 28 that were left

    python -m benchmarks.large_selfcal karoo --seed 7303 --set size=8192 --set channels=2000 --set dumps=26

That is 1.04e11 visibilities. Its rehearsal had the same links and cost of generating, and gave 27 minutes without a fault.

| steps | estimate, s | measured, s |
|---|---|---|
| density, PSF and dirty image | 14, 59, 318 | 36, 68, 465 |
| each thinned residual that solves | 27 to 30 | 39 to 51 |
| each round of minor cycles | 5 | 6 to 15 |
| from acceptance to the first full residual | about 740 | 993, with four steps fewer |
| that residual, in which a second rack was destroyed | 435 | 868 |
| the second, on 24 machines, of which one was lost unplanned | 411 | 710 |
| a third, on 23 | none | 666 |
| in all | 1,610 | 3,322 |

**The image met every aim.** Against the true sky its error was 1.01 times the thermal noise, which an image of the same data without sources gave. Its worst artefact was 6 sigmas, its fluxes were within 0.2%, and `verify` found no fault in the counts.

## What it shows

- **The rehearsal was too hopeful, and misses its aim of 25%.** Before any fault the runs took 29 and 34% longer, with fewer steps and cheaper generating than it allowed. It knows nothing of unequal machines, or of links that cost processor time. We did not separate those from errors of its model, so its hours for the true run may be too few.
- **Two reads were not enough.** After the second, the rms was at the noise but the peak was 11 sigmas, so the run read a third time. That adds about 0.9 hours to the true run's estimate.
- **Thinned passes wait for the exchange.** At 16,384 pixels their gridders were 10% busy, and at 8,192 about 20%. Finishing the facets took another 10 to 17 s each time.
- **The second rack cost about 270 s**, beyond its share of the cores. It was lost that far into the pass, and so few hosts save only about that often. Streaming never stopped, and 2,300 units were gridded again.
- **The coordinator took 30 to 45% of a core** in most passes, with under 250 gridders. The rehearsal gives it 14 to 15%, though the measured figure includes Ray's threads. This may limit the true run sooner than was estimated.
- **Progress read 36% at the last step**, since the forecast allows for many more reads.
- **Acceptance took 6.3 and 9.3 s**, where the aim is 5.

## Why the rehearsal was too hopeful

It was further out than it seemed. Its dearer generating, its extra steps and a working leader hid a part: given the real steps and the 343 and 370 ns that were measured, the runs took 48 and 82% longer.

| cause | how we know | what is charged now |
|---|---|---|
| A lone call wakes several threads. | Here a call took 0.36 to 0.39 ms in a burst, and 1.0 ms at 100 a second, of which the event loop had 0.4 to 0.5. [Virtual machines took 2](coordinator-load.md#counting-calls). The real coordinator was as busy in minor cycles as in passes, so most of it is its 130 pings and probes a second. | 0.39 ms of the loop, as before, and 1.6 more of the process |
| Calls between workers are dearer on a network too. | A density is nearly all calls, and took 6.6 and 8 ms a unit. We had taken 2.5 from one machine. | 5 ms, doubled as the coordinator's lone call is |
| Every unit waits for the slowest host. | Gridders awaited the model for 57 to 77% of a thinned pass. Only gridders had speeds of their own. | Facet workers have them too. `--spread` is 0.1, or 0.2 for these machines, which differ by up to two times. |
| A busy machine's cores are slower. | Generating took about 680 ns a visibility in a pass, by the gridders' waits. It took 343 on an idle one of those machines, and 500 here. | `--slowness 1.4` for these machines, and 1 by default |
| A third read | The first round on all the data left a peak of 11 sigmas. The logs lack the figures that would say which condition for finishing failed. | `--reads 3` by default |
| The export | `export -o` took 4.6 CPU seconds of the client for each further GB, from 1,024 to 4,096 pixels, and 3.6 in a second series of three. Its wall time, on crowded cores, was 2 to 8 s a GB. | 4.6 s a GB for the images, which are 275 GB in the true run |

    python -m benchmarks.rehearsal selfcal --nodes 27 --cores 8 --gib 31.3 --rack-nodes 4 --link 200 --generating 500 \
        --slowness 1.4 --spread 0.2 --small-every 0 --set size=8192 --set channels=2000 --set dumps=26

| seconds, for the real runs' steps | the old model | the new | measured |
|---|---|---|---|
| 16,384 pixels: a density | 23 | 52 | 45 |
| a thinned residual that solves | 71 to 74 | 94 to 95 | 109 to 135 |
| all before the first full residual | 831 | 1,107 | 1,226 |
| 8,192 pixels: the dirty image | 228 | 418 | 465 |
| all before the first full residual | 529 | 839 | 962 |
| the coordinator's cores, over that run | 0.15 | 0.47 | 0.37 |

**These two runs are no longer an independent check**, since they chose the causes and gave the slowness. They still took 11 and 15% longer, which we have not explained or charged for. Unequal links are one candidate.
[A thousand nodes](a-thousand-nodes.md) were measured afterwards, and do check the coordinator. At 123 units a second its loop took 0.37 of a core, and the process 0.86. A rehearsed density of 1,000 nodes has that rate, with 64 hosts for their 16, and gives 0.37 and 0.99.

We first put 0.88 ms of each call on the event loop. A rehearsed density then cost the loop more for each unit than the whole real process had spent. We also guessed that generating is dearer in a unit's order of chunks, but it was within 20%.

## The true run, estimated again

These are single rehearsals, with units timed on a crowded machine. That of 1,000 nodes had one unit for each gridder. We added the export to both afterwards, by the rehearsal's formula.

| hours | 500 x 8 cores | its roofline | 1,000 x 16 | its roofline |
|---|---|---|---|---|
| two densities and a PSF | 0.79 | 0.42 | 0.70 | 0.18 |
| ten thinned passes | 1.55 | 0.34 | 1.46 | 0.09 |
| cleaning, restoring and planning | 0.34 | | 0.20 | |
| three full residuals | 2.78 | 2.00 | 1.76 | 0.53 |
| the export | 0.35 | | 0.35 | |
| in all | **5.8** | 2.8 | **4.5** | 0.8 |

The estimate for 500 nodes had been 2.8 hours. The third read adds 1.0, the export 0.35, and the dearer calls and slower hosts together 1.6.
**The cost of a call matters most, and is the least certain.** The same rehearsal with 2.5 ms gave 4.5 hours in place of 5.8. An invert is still 0.56 hours. A predict went from 0.43 to 1.25, but its earlier figure is from older code too.
Nearly every pass now waits for its busiest facet worker, which makes a call for each unit. So four times the cores gain little, and summing a node's subgrids before they are sent is what we would try next.
