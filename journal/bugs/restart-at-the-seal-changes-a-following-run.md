# A run that was planned late depended on which nodes were up

Scripts: `audit/restart-at-the-seal-flattens-a-following-clean`, `audit/restart-at-the-seal-fails-a-following-cube`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** A node was restarted while an ingest was sealed. A clean that followed it completed with a flat model, and a cube failed for want of memory.

**Cause.** Such a run was planned at the seal, for the nodes that had a record just then. So were vast runs, and those that begin again after an upgrade.
Even at submission, each pass chose its own set of workers, the live ones first. So a crashed node could flatten a clean whose passes fitted the live nodes and whose minor cycles did not.

**Fix.** [A run keeps the cluster that accepted it](../one-admission.md), and is planned for that. All its plans are for one set of workers, and a model is made flat only if no set has room for a spectrum.

**Test.** `tests/service/test_late_planning.py`, and `test_it_is_planned_for_the_cluster_that_accepted_it_whichever_nodes_are_away` in `tests/service/test_sampling.py`.

**Cost.** Such a run now waits for nodes that it could have done without under a smaller plan, as one that is planned at once does. A run's record has the new field `accepted_by`.
