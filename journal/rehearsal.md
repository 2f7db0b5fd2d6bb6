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

## Wrong turns

- Replacing the whole process's monotonic clock hung the pool of processes that time the units. Only the coordinator's clock and its event loop are virtual now.
- Small runs seemed to wait 312 s in every solve. Their facets had gone to a node that the large run had just left, whose stand-in went on pulling for the facet that it had dropped. A real worker does not.
