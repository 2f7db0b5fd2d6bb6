# A rehearsal of the true run

**The problem.** No cluster that we can borrow has 4,000 cores or holds 400 TB, and our simulation gives the coordinator's work no time. So we had not seen that the
true self-calibration was refused, or that the coordinator saturates. We needed one figure by which to judge changes of design. [The guide](../docs/rehearsal.md) says how it is made.

| option | verdict |
|---|---|
| a formula, as in `skyfacet plan` | It knows nothing of the coordinator or of one busy facet worker, which are today's limits. |
| the simulation of faults, with real workers | Each unit is really gridded, so only tiny ones are affordable. |
| every unit through the real coordinator | A pass has 230,000 units at about 3 ms each, and a self-calibration has twenty passes. That is hours. |
| a sample of the units of each kind of pass, with the rest at the pace of the busiest resource | Chosen. |

Scaling the sample's whole time would multiply its start and its tail. Its early pace would miss a slow facet worker, since outboxes hide that for several units.
The busy seconds of each resource have neither fault, but they assume that resources overlap perfectly, and so err on the hopeful side.

A true unit takes up to minutes, so only a stretch of each is run. Its transform is scaled by the planner's estimates, and the rest by its visibilities.

## The costs that are not measured on the spot

| cost | figure | from |
|---|---|---|
| reading and writing Ceph, with three copies | 7.6 and 17.4 CPU seconds a GB | [five machines](ceph.md), whose network was a tunnel |
| an ingest | 29 CPU seconds a GB | a site of six network namespaces, at 111f88ec |
| a call between workers, at each end | 2.5 ms, and 2.1 s a GB | chosen to give the 211 calls of 1 MiB a second that one process made |
| a call by the coordinator | 0.39 ms | the figure of our first prototype; [virtual machines took 0.7 to 2](coordinator-load.md) |
| hits in the caches | 92% | [64 machines](four-to-sixty-four-machines.md) had 82 to 98% |
| a cached read, latencies, and the spread of speeds | 0.3 s a GB; 3 ms for etcd and 10 for Ceph; 10% among machines and 15% among units | assumed |

The costs of calls [have since been raised](selfcal-on-32-machines.md#why-the-rehearsal-was-too-hopeful), and the estimates below are from before that.

## Against real runs

Each is one run on two cores of a crowded machine, with a folder for the store. Nothing was fitted to them. All their units were rehearsed, so they do not test the extrapolation,
which `tests/test_rehearsal.py` holds only against a whole rehearsal.

| `benchmarks.rehearsal.check` | invert, s | its estimate | predict, s | its estimate |
|---|---|---|---|---|
| `standin --set dumps=8 --set size=4096 --nodes 2 --cores-per-node 1` | 17.2 | **-26%** | 10.3 | -14% |
| `wedge --set dumps=10 --nodes 1 --cores-per-node 2` | 6.0 | **-40%** | 4.4 | -14% |
| `wide --set dumps=20 --nodes 1 --cores-per-node 2` | 93.9 | -6% | 59.9 | +6% |

Two miss the aim of 25%, by 2 and 4 s. Each invert was its cluster's first run, and the stand-ins pay nothing for starting cold. We have not shown that this is the cause.

## Where a self-calibration's hours go

These are estimates for 500 nodes of 8 cores and 64 GiB, with a flat spectrum, before there were [shards](shards.md). The recorded run ended at 1.01 times the thermal noise, and met every aim.

| stage | steps | hours | roofline | the busiest facet worker alone |
|---|---|---|---|---|
| residual and solve, on all the data | 3 | 8.0 | 3.7 | 8.0 |
| all the thinned passes | 11 | 2.0 | 0.14 | 1.8 |
| PSFs | 3 | 1.2 | 0.35 | 1.2 |
| densities, which the coordinator limits | 4 | 0.86 | 0.50 | 0.70 |
| cleaning, restoring and planning | 12 | 0.22 | | 0.16 |

In a solve, every unit sends 12 MB to the last facet. The coordinator then takes its host for a straggler, and moves that facet, to no purpose.

## With shards, one sweep and two reads

This is one rehearsal of the same cluster at `6f47c273`, now with 3 terms and 6 sub-bands. It was made while a whole test suite ran, so its units were timed on a crowded machine.
The run was accepted in 1.1 s and planned in 129 s, and its estimate is 2.74 hours. Shards alone had given [7.6](shards.md#estimates). Exporting is left out, and the recorded run is the best case of [the schedule](../docs/selfcal.md).

    estimated hours         steps      in all    roofline       cores       disks       links        host coordinator most/mean
    planning                             0.04
    Density                     2        0.25        0.24        0.16        0.23        0.10        0.22        0.14       1.4
    thin Psf                    1        0.03        0.01        0.01        0.00        0.00        0.02        0.02       1.8
    thin InvertAndSurvey        1        0.03        0.02        0.02        0.01        0.01        0.02        0.02       1.8
    MinorCycle                  9        0.15        0.00        0.00        0.00        0.00        0.13        0.02       7.9
    thin Solve                  1        0.07        0.03        0.03        0.01        0.01        0.06        0.02       1.3
    thin ResidualAndSolve       6        0.56        0.23        0.23        0.04        0.09        0.50        0.24       1.4
    thin MeasureOutliers        1        0.07        0.03        0.03        0.01        0.01        0.06        0.02       1.3
    Restore                     2        0.05        0.00        0.00        0.00        0.00        0.04        0.01       7.9
    Psf                         1        0.15        0.13        0.13        0.12        0.02        0.08        0.13       1.6
    ResidualAndSolve            1        0.90        0.82        0.82        0.36        0.32        0.50        0.46       1.6
    Residual                    1        0.45        0.40        0.40        0.36        0.06        0.26        0.26       1.4
    all the steps              26        2.71        1.92        1.83        1.14        0.62        1.90        1.35       1.4

## Wrong turns

- Replacing the whole process's monotonic clock hung the pool of processes that time the units. Only the coordinator's clock and its event loop are virtual now.
- Small runs seemed to wait 312 s in every solve. Their facets had gone to a node that the large run had just left, whose stand-in went on pulling for the facet that it had dropped. A real worker does not.

## What faults added, before calls went over streams

| estimated seconds added, on 500 nodes of 8 cores | a machine | the leader | a rack of 40 |
|---|---|---|---|
| `ResidualAndSolve` | 14 | 1 to 21 | 80 |
| `"thin ResidualAndSolve"` | 14 | 12 | 7 to 36 |
| `MinorCycle` | 13 | 8 | 15 |

Each is [uncertain by 10 to 20 s](uptime.md#estimates). A machine that fails every hour adds about 0.4%. That table has not been made again with today's cheaper calls and passes.

## Details that left the guide

For a cube, one real plane of eight dumps and 24 sources gives a plane's steps and fixed time, and three patches with the rows of every dump give the time of a row. All planes are rehearsed, shortened by one factor. One that lends its gridder keeps its finished passes.

A lost machine is the one with the median of the unsaved work, so the unluckiest replays about twice as much. Gridders' logs are taken to be empty. The store does not rebuild lost copies, and exporting gains and lists of sources is left out.

`python -m benchmarks.rehearsal.check PRESET` holds the rehearsal against real runs. On two cores it was within 6% of two runs of a minute or more,
and 14 to 40% too short for four of 4 to 17 s.
On separate machines it was [within 20% once, and up to 80% too long once](streams-on-separate-machines.md). On [starved ones](selfcal-behind-a-screen-on-32-machines.md), passes took two to four times its estimate.

## What is extrapolated

| part | how |
|---|---|
| the table of chunks | Ingest's code cuts every eighth dump, which stands for its neighbours. |
| a unit's time and bytes | The real operation runs here, on a stretch of each of six units. |
| gains and sums | A probe of the real operation finds which tables it reads again, and which facets get its sums: see [the true run](the-true-run.md#what-was-mended). A piece of a table costs each end 0.85 ms, and adding sums is assumed to cost 1 ns a byte. |
| a pass | Four units for each gridder are rehearsed (`--units-each`). The rest go at the pace of whatever was busiest. |
| later passes of one kind | They take the first one's time. Each round has its own. |
| decisions, and the time of minor cycles | They are those of a recorded run of 2,000 antennas and 1,024 pixels, scaled by the pixels. It read all the data once, and `--repair` adds three reads. `--screens` replays [one behind an ionosphere](the-true-run.md). A suspected line is tested (`--no-suspects`). |
| links, disks, Ceph and Ray | They have 10 Gbit/s, 1 GB/s, and the costs that were measured above. A call between workers [costs each end](streams.md#the-rehearsal) 1 ms and 1 ns a byte. |
| the model | It is dense, unless `--components` makes it [a list](listed-components.md). |
| cores | They are as fast as this machine's (`--slowness`), and nodes differ by 10% (`--spread`). |
| a self-calibration's export | One client writes its 16 images in turn, at 1.7 s a GB. |
| racks | Each has 40 nodes and an uplink of 200 Gbit/s (`--uplink`). A node's peers are taken to be spread evenly over the racks. |
| caches | Every chunk that a node fetches is also written to its disk, but not by the one exact read. Data that are read again come 92% from there. |
| an ingest | It takes a fixed share of every node's cores, link and disk, and of the uplinks. |
