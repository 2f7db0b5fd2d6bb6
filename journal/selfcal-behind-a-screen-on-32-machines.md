# A self-calibration behind a screen, on 32 machines and on 24

**The question.** Does a whole self-calibration of 2,000 antennas and 16,384 pixels reach 1.2 times the noise behind an ionosphere of 10 degrees, while a rack is lost? Is it within 25% of an estimate that was made beforehand?
Screens have only been solved on small images, and one machine cannot hold this one's facets. [Twenty-four machines](streams-on-separate-machines.md) just can, so 32 are the fewest that can also lose a rack of four.

    python -m benchmarks.large_selfcal karoo --seed 7431 --set dumps=14 --set sources=300 --set field=3.3 --set ionosphere=10

That is 1.1e11 visibilities, generated as they stream, at about 155 ns each. The code is 424d1a5c.

**The estimate**, which was written before the machines were started, is **1,600 s** from the first pass to the end, and 200 s more for the rack.

    python -m benchmarks.rehearsal selfcal --nodes 32 --cores 8 --gib 31.3 --rack-nodes 4 --link 220 --generating 200 \
        --spread 0.2 --small-every 0 --set size=16384 --set channels=4000 --set dumps=14 --set field=3.3

That gives 1,160 s, but knows nothing of screens. We add five more cycles on the wider sample, at 80 s each, and 50 s for applying screens in the other passes.

| estimated seconds, without screens | |
|---|---|
| density, thinned PSF and dirty image | 13, 17, 17 |
| each round of minor cycles | 16 |
| each thinned residual that solves | 28 to 30 |
| the same on the wider sample | 48 |
| the whole PSF, the read and a delta | 99, 299, 178 |

## The first run failed

It failed in its fourth round of minor cycles, after 540 s, because facet workers passed their cap of 8.5 GiB. Their plan had 5.3 GB.
[Work that is shared among idle threads](idle-cores.md) was an hour old. An offer that no thread took stayed in the busy pool's queue, and held its arrays until the round ended.
No test had large enough boxes to notice. On one machine, four facets of 2,400 pixels then showed it in 40 s: 11.4 GB, where the code of the day before took 3.8. That trial should have come before the machines.

The run had also warned that its gridders of 2 GiB had no room for screens. We took both for mended, and borrowed the machines again, with the same estimate.

## The second run was stopped

**The question is not answered.** At 0eba9c98 the facet workers stayed under 3.9 GB. But the run again said that it had no memory for screens, and we read that only after 20 minutes.
We had checked its admission with the rehearsal's stand-in for stored data, which gave no such warning. With generated chunks, screens need gridders of 2,571 MiB. The run could then show nothing about screens, so we stopped it after its thinned cycles, at 1,173 s.

These machines were also starved. After seven minutes nearly half of them had lost more processor time to other tenants than they had used, and the worst lost five of its eight cores.

| seconds | estimate | first run | second run |
|---|---|---|---|
| density | 13 | 20 | 35 |
| thinned PSF; dirty image | 17; 17 | 33; 43 | 55; 69 |
| a round of minor cycles | 16 | 21 to 42 | 47 to 75 |
| thinned solve | 14 | 38 | 45 |
| a thinned residual that solves | 28 to 30 | 54 to 68 | 84 to 118 |
| of which finishing | | 19 to 27 | 34 to 42 |

So even the first run took over twice the estimate, for which we had dropped the rehearsal's allowance for slow cores after [one good day](streams-on-separate-machines.md).
[Packing](fewer-bytes.md) had lowered a host's traffic from 190 to about 70 MB/s, and the links were no longer full. Gridders were still only 11 to 33% busy.
A third of each imaging pass was its finishing, in which 9.7 GB of tiles go to Ceph and are read back. We suspect that the slowest OSD sets that time, and did not test it.

**Four machines of one rack were destroyed** in the third thinned residual. They held OSDs and facets, but no voter. That pass replayed 33 units and took 112 s, as long as its neighbours, and the run went on with 28 machines.
Both runs printed the same residuals and phases as far as the first got. No image was judged.

The two runs held their machines for 167 core-hours. Next time, give the gridders 2.6 GiB, read the run's warnings before its first pass, and see how much time the machines lose before trusting a figure.

## A third run, of a quarter of the pixels

**The question** is the same, but the rehearsal now knows of screens, and gives the run above 1.3 hours, or 345 core-hours. The budget has room only for 8,192 pixels and half of the channels, on 24 machines with six gridders each, of which a rack of three is lost.

    python -m benchmarks.large_selfcal karoo --seed 7433 --set size=8192 --set channels=2000 --set dumps=14 \
        --set sources=300 --set field=3.3 --set ionosphere=10

**The estimate**, written before the machines were started, is **2,220 s**. It is the rehearsal's with `--screens --nodes 24 --cores 6 --rack-nodes 3 --link 160 --generating 150`, whose schedule was recorded before screened runs came to need one read. The code is 83a68916.

**It ended after 3,049 s, at 1.01 times the thermal noise.** So the aim for the noise is met, and the estimate was missed by 37%, where the aim was 25%. The machines were held for 170 core-hours.
Fluxes were within 1%. **The worst artefact was 166 sigma, where the aim is 50.** That is 45 mJy, beside sources of 1 Jy, and the run warned that sources had lost about 3% of their peaks. Its counts were not verified.

The rack, with three OSDs and a monitor, was destroyed at 345 s, as a thinned residual began. That pass took 34 s, and the next five 25 to 31. The rest of the run had only 21 machines, which the estimate had not allowed for.

| seconds | estimate | measured |
|---|---|---|
| density, PSF and dirty image of all the data | 127 | 205, with 27 s of planning |
| the thinned cycles | about 400, for 18 passes | 338, for 14 passes |
| a whole read that solves | 276 | 411 to 422, three times, of which 82 to 86 were finishing |
| a whole read that does not | 150 to 209 | 222 to 240, five times |

**It read the data nine times.** This observation is too small to count as vast, and it did not take the wider sample. It solved on all the data, and then cleaned them again from an empty model. We did not trace why.
Nor did we trace the long finishing of the reads that solve screens. Meanwhile the machines were 79% idle, and each sent 49 MB/s.
