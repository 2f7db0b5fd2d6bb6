# Admitting runs without waiting for ever

## The problem

Several runs share the workers' memory, and each keeps its plan for life while nodes come and go.
578 injected faults showed nothing wrong with that, because their runs were small and memory was
never short. The audit (`audit.md`) made it short, and found three ways to hang. A run of the test
suite on two cores showed a fourth.

| what happened | why |
|---|---|
| A run planned under 2 GiB caps never resumed on a local cluster with more, smaller gridders. | A plan fills the room that it is given. |
| After a node was lost, two runs that each fitted the survivor both stopped. | The later one lacked facets, yet kept gridding, and filled every outbox. Only runs *behind* a waiting run could be suspended. |
| A run that had lost a worker was never given it back. | Admission stopped at an earlier run, which was waiting for that very run to end. |
| Two runs of 0.3 s took 7 s beside a long one, and ended with it. | A run's last units waited for an idle gridder (`units.md`). |

## Options

**Plan again for the cluster that is there.** It would cure the first, but a ledger numbers units,
and a checkpoint's pixels depend on the layout, so all saved work would be lost. Not built.

**Plan for small gridders always.** `standin` costs about 30% more at 1 GiB than at 3 GiB.

**Fit the cluster to the queue (chosen).** `skyfacet up` raises a derived cap to what queued runs
need, with fewer gridders if it must. Where the user set the cap, the run holds nothing while it
waits, and its status names the flag and the size.

For the deadlocks, runs that hold facets are now served before any that hold none. A run that has
lacked facets for 30 s takes the memory of the last run behind it, or else is suspended itself, and
loses only its work since its checkpoints. A property test draws queues and losses at random, and
demands that every run that fits alone comes to an end. It fails on the old rules.

## Wrong guess

That the order of the queue was enough to rule out a cycle. It orders who gets facet memory, but
outboxes are a second resource, which a run takes without being admitted to it.
