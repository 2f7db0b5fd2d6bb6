# One admission, whenever a run is planned

A run may be planned long after it was accepted: when its ingest is sealed, when a worker gets to a vast one, or after an upgrade or a restore. Planning asked the catalog which nodes there were.
A node that stops cleanly withdraws its record, so a restart looked like a smaller cluster. [A clean lost its spectrum, and a cube failed](bugs/restart-at-the-seal-changes-a-following-run.md).
To avoid failing, most refusals were taken to be passing, so [a run that could never fit waited for ever](bugs/following-run-that-cannot-fit-waits-for-ever.md). Neither can be mended alone, since the planner could not tell the two cases apart.

## Options

These were weighed by reading, and only the last was built.

| option | why not |
|---|---|
| Keep a stopped node's record for some minutes | A longer outage changes the result again, and a node that is retired looks like one that will return. |
| Record the decisions at submission, such as the number of terms | They need the data, which a following run lacks. Every new decision would need its own field. |
| Plan for the present nodes, and wait whenever the plan is worse than it might be | Nothing says how good it might be. Facets and the choice between a cube and passes would still vary. |
| Record the workers at submission, and plan for those | Chosen. |

## The choice

A run records up to four sets of workers, as `service/clusters.py` makes them: of the live nodes and of all known nodes, each without its smallest few or its smallest third. That is four numbers each, however large the cluster is.
The same function then plans it early or late, and tests compare the two workflows byte for byte. A plan that needs an absent node waits for it, as any run does.

If the run does not fit those workers, the present ones are tried, since the cluster may have grown. At first that was not done for a clean that fitted only with a flat model. An independent review showed that [a restart at submission](bugs/restart-at-submission-flattens-a-following-clean.md) then flattened it. If it fits neither, it fails. A run that begins again under a new version waits instead, because it has work to lose and an operator can add memory.

A run that is planned at once cannot wait for a later look at the cluster. If it would be flattened or refused within five minutes of a node's stop, [it is told to try again](bugs/restart-at-submission-flattens-a-clean.md).

Batches of a plain image and plans with a finer kernel give the same result on any workers. So those try the present ones first, and need not wait.
