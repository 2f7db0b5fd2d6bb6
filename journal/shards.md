# Shards, and the coordinator's offers

**The problem.** [The rehearsal](rehearsal.md) showed four faults in the true run. With spectra a facet takes 16 to 66 GB, and a facet worker on a node of 64 GiB has 16 GiB.
Only 64 machines of 500 carried the exchange. In a solve every unit sent 12 MB to the last facet, which alone made a self-calibration 12 hours.
And the coordinator made, pickled and answered an object for each unit and host. All figures for 500 or 1,000 nodes here are the rehearsal's estimates.

## What a shard is

| option | verdict |
|---|---|
| more and smaller whole facets, 200 to 480 | It works with no new code. But each facet widens every subgrid, and every unit calls every host twice. |
| move only the model's terms | They have no ledger, so this is simple. But six sub-bands still fit no node. |
| shards of several planes, and of several sizes | Placement would become bin packing, for little gain. Not built. |
| one plane a shard, all counted at one size, and a main shard for the rest | Chosen. The scheduler, the ledgers and the commits treat a shard as they did a facet. |

The price is that a main shard reserves as much memory as a plane, which is a tenth of the true run's. With whole facets nothing changes, not even the checkpoints.

**Counting.** The main shard takes every unit, if only for its tally, so the manifest's exact counts are as before. A sub-band takes only the units that the plan says can reach it.
That matters after a fault: nearly every node now holds a shard, and a lost sub-band needs a sixth of the units again, and a lost term none.
A wrong plan could then lose data silently. So the main shard compares each sub-band's sum of weights with its own, to 1e-10.
We thought of sending each unit's tally to every sub-band through the coordinator instead. That is about 0.3 MB a unit, and would replay everything.

**The order of finishing** is the only new state. A shard may await the results of others, which the coordinator passes on. One that waits is saved and moved like any other,
or a pause could wait for ever for a sub-band that has no room.

**The solver's sums** use the same order. Each facet sums a 64th of them, and the last facet fits the bandpass from all. A unit leaves out its zeros, and so sends 2.5 MB in all, and not 12 to one host.
Up to 65,536 antennas times bins, the last facet still takes all, since waiting for the others would only slow a small run.

**Copies of the model.** Every unit reads every term, so their 192 hosts were then the limit of each thinned pass. They hold no state, so the plan adds copies where memory is to spare,
and shards are dealt so that no node has two of them. A lost copy still stops the pass until it is placed again.

## The coordinator

We expected offers to be nearly all of its work. Once they went in encoded batches, a profile of an invert found more in three other places, which are all mended:
it asked every gridder for a unit when there was none to give, told all 500 facet workers to forget each small run, and went over every worker several times a tick.
A solve also pickled the model's hosts for each unit, which took 1.4 ms. Asking less often for a minor cycle's results took its share in those steps from 42% to 16%.

**We did not build a dispatcher for each node**, and at 16,000 gridders the numbers call for one. A unit still costs the coordinator about 3 ms, of which offers are a fifth,
and it costs each main shard a call of 2.5 ms. So neither can take more than about 350 units a second, and a thinned pass there wants 600 to 4,000.
Only summing a node's units before they are offered would lift both limits.

## Estimates

These are single rehearsals of a self-calibration, with three full passes that solve, and before the faster gridding and calibration that came with this work.
The machine was overloaded, so the same units' times differ by up to a half between them. The column for the cores shows that.

| 500 nodes of 8 cores and 64 GiB | hours | cores alone | busiest host alone | gridders busy | in full solves | in thinned solves | coordinator busy | most received, over the mean |
|---|---|---|---|---|---|---|---|---|
| before, with a flat spectrum | 12.3 | 4.7 | 11.9 | 37% | 46% | about 7% | 40% | |
| with spectra, shards and shared sums | 7.4 | 5.3 | 3.7 | 72% | 93% | 29% | 50% | 1.7 |
| with copies too, and units cut by their whole cost | 7.6 | 6.3 | 3.0 | 83% | 93% | 62% | 52% | 1.7 |

The copies took the busiest host of a thinned solve from 422 s to 224, and of one with a residual from 420 s to 303. No heartbeat was 2 s late. In a minor cycle only 64 nodes receive anything.
The coordinator's share is too high here, since the rehearsal scales all its work by the units, even pings and small runs. In the rehearsed part of a full solve it was 25% busy.

On 1,000 nodes of 16 cores and 128 GiB we rehearsed only some steps, with five copies of the model. **The aims are missed there.**

| step | seconds | gridders busy | coordinator busy | limit |
|---|---|---|---|---|
| a full residual and solve | 1,600 | 81% | 65% | the busiest host, and the cores |
| a thinned one | 243 | 28% | 79% | the busiest host, and the coordinator |
| a thinned PSF | 143 | 7% | 97% | the coordinator |

A plain invert has one plane, so 64 nodes still carry it. On those 1,000 nodes it took 0.43 hours, where the disks need 0.17.

## What went wrong

- Loading a term counted as restoring a facet, which would have blinded one of the simulation's checks.
- A sub-band that is offered few units has many seconds for each byte, and would have been moved as a straggler. A laggard must now also have as many units waiting as most.
- We first gave the terms the emptiest nodes, which are the very ones that small runs choose. At the start of a pass those then took up to 39 s, and the slowest 1% of the last row above took 26 s.
  The terms now go to the fullest nodes. In the one thinned pass that we rehearsed again, the slowest of 54 small runs took 7 s.

## In the simulation

With `--shards`, over 10,000 faults on new seeds broke no promise. Five planted bugs were each caught within 2,500 faults.
A sixth, which leaves a facet's share of the solver's sums out of its checkpoint, was not caught in 5,000, nor in 500 with refinements alone. `tests/operations/test_shards.py` catches it.

## On real nodes

Five nodes with facet workers of 2,000 MiB self-calibrated 2,048 pixels as one facet, with 12 sub-bands and 2 terms. Whole, that facet needs over 2,000 MiB for its planes alone.
No worker took over 690 MiB in a pass, or 1,060 MiB in a minor cycle. A second run, in which eight facet workers, gridders and coordinators were killed, gave the same image to 2.5e-10.

    skyfacet up --nodes 5 --cores-per-node 1 --facet-memory 2000MiB --gridder-memory 1500MiB
    skyfacet simulate standin --name sky --seed 7 --set antennas=40 --set channels=96 --set dumps=8 \
        --set size=2048 --set gain_phase=20 --set noise=0.5 --set field=1
    skyfacet selfcal sky --size 2048 --scale 1.7578125asec --weight briggs:0 --spectral-terms 2 \
        --sub-bands 12 --facets 1 --cycles 2 --nmiter 3 --no-multiscale

Whole facets are no slower. On one node of three cores, in two alternate rounds, an invert of `demo` took 0.56 and 0.52 s before and 0.54 and 0.52 s after.
Two dumps of `standin`, with 400 channels and 2,048 pixels, took 2.23 and 1.99 s before, and 2.17 and 1.98 s after. Both were generated as they streamed.

## The rules that left the guide

A unit is told of two copies of each term, in different racks, and goes on with the other if it loses one.
So a pass goes on while a shard is rebuilt, unless some term has no copy left. A spare copy that finds no room is left out. A unit that the missing shard may lack waits in its outbox.

The main shard finishes last. It checks that each sub-band has the weight that it has counted itself, and writes their mean.
In the same way, all facets share the sums for a large bandpass, which the last facet fits after its own work.
A minor cycle needs all the planes of a facet on one node, in single precision.
