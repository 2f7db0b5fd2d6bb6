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

## On real nodes

Five nodes with facet workers of 2,000 MiB self-calibrated 2,048 pixels as one facet, with 12 sub-bands and 2 terms. Whole, that facet needs over 2,000 MiB for its planes alone.
No worker took over 690 MiB in a pass, or 1,060 MiB in a minor cycle. A second run, in which eight facet workers, gridders and coordinators were killed, gave the same image to 2.5e-10.

    skyfacet up --nodes 5 --cores-per-node 1 --facet-memory 2000MiB --gridder-memory 1500MiB
    skyfacet simulate standin --name sky --seed 7 --set antennas=40 --set channels=96 --set dumps=8 \
        --set size=2048 --set gain_phase=20 --set noise=0.5 --set field=1
    skyfacet selfcal sky --size 2048 --scale 1.7578125asec --weight briggs:0 --spectral-terms 2 \
        --sub-bands 12 --facets 1 --cycles 2 --nmiter 3 --no-multiscale
