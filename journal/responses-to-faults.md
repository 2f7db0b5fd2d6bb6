# The coordinator's responses to faults, with their thresholds

[The guide](../docs/architecture.md#when-something-fails) had grown a row for every fault that a campaign found, each with its timers,
and a newcomer could no longer see the few rules behind them. It now gives those rules. This entry keeps the full account as it stood at
111f88ec, since each threshold was chosen against a failure that we saw. The constants in `scheduler/` and `coordinator/` are the present values.

## Each fault

| fault | what happens | what it costs |
|---|---|---|
| a gridder dies, or is silent for 8 s | it is replaced, and its units are handed out again | those units |
| a unit takes 3 times too long, at the end of a pass | an idle gridder does it too | nothing |
| all of a node's workers are silent for 2.5 s, while most other nodes answer | they are all retired, and every other worker is told to stop waiting for them. Under load each of these limits rises, to 15 s at most | as for each of them |
| beyond 32 nodes, a node that holds no facet is lost | it is pinged more seldom, so Ray's head may be the first to notice, after about 9 s | its units |
| a facet worker dies, or is silent for 8 s | its facets load their checkpoints wherever there is room, and are sent only what they lack, from the gridders' [logs](#the-gridders-logs) | gridding again the units that are in no log |
| a facet worker is killed for passing its memory cap | the same; its runs then take turns alone, and one that does it three times alone, saving nothing in between, fails with the reason | that run |
| a run's facet workers die three times, and it gets no further in between | it is tried alone, on other nodes, with ever longer rests; if they die in four trials on [enough nodes](#sick-nodes) and no worker dies otherwise, it fails with the reason | that run |
| a facet worker is 4 times slower than the rest at a small probe, or 3 times at its work while gridders idle, or half the gridders cannot reach it, or 8 more nodes than cannot reach most | if others have room, its facets move, by a fresh checkpoint if one comes sooner than a replay would. After a probe alone, they otherwise stay | the move |
| a node's link is slow: its peers' small probes are late, and then all of four exchanges of 2 MiB take over 0.15 s, and five times as long as with other nodes, while it carries under 40 MB/s | its workers are retired, and their replacements get no units, and facets only if nothing else has room, until it is quick again. After a false alarm the rule rests for ten minutes | as for each of them |
| one gridder cannot reach one facet worker | the gridder sits out for 10 s, longer if it recurs | its share |
| the coordinator, Ray's head or the leading node is lost | the next coordinator [adopts](#a-new-coordinator) the workers, with their facets and units in progress, except any that had only just started | the election |
| everything dies, or the leader does and there is no Redis | the next coordinator resumes, on any number of nodes | work since the checkpoints |
| the store or catalog is unavailable | steps are repeated until it is back | the outage |
| up to half of the nodes cannot reach the store for 30 s, while the rest can | their workers are dismissed until they can | as for a facet worker |
| the remaining nodes lack memory | the run waits, and its status says so | the wait |
| a copy of a checkpoint is damaged | once another node has confirmed that, it is named in the run's warnings, and the other is used | nothing |
| both copies are | the facet starts again | that facet's work |
| the store lacks a chunk, plan or model that a run needs | the run frees its workers, keeps its checkpoints, and resumes once the object is back | work since the checkpoints |
| a node has the wrong store | it neither leads nor works, and its API answers 503 to uploads | that node |
| a run's record is unreadable, or handling one run raises an error | that run is set aside or fails, and the coordinator goes on | that run |
| a chunk is damaged, or a unit fails every time | the unit is tried alone at least four times, on [enough nodes](#sick-nodes), then the run fails with the reason | that run |
| a facet raises an error, or the process that cleans it dies | it is loaded on another node, and is judged as a unit is | that facet's work since its checkpoint |
| work fails on one node and succeeds on others | that node is [set aside](#sick-nodes) | that node |
| a worker's process dies while it is starting | its supervisor reports that, and another is launched | about 5 s |
| a worker raises an error in a routine call | it is replaced | as for its death |
| the store hangs for most nodes | the deadlines of calls to workers stand still | the outage |
| the store hangs on some objects, or for one node | a worker that misses its deadline while it waits for the store is replaced. That counts against no run, and against its node only if the work then succeeds on another | the hang, or at least ten minutes, and that worker's unsaved work |

Progress never goes down, so after the store damages both copies of a checkpoint no figure is both
steady and true. It is then null until that work has been redone, and `lost_progress` says how much is left to redo.
The same holds for a run that has begun again after an upgrade.

## Sick nodes

A node may answer every ping and yet be unable to work: it misreads, cannot write, has a full temporary folder, or
kills its workers. So the coordinator counts failures by node (`scheduler/failures/`).

- **Work that fails is tried elsewhere.** A run's facets avoid the nodes where they have failed. If the run needs those
  nodes' memory, the failing facet changes places with another.
- **A run fails only if enough nodes agree.** That is most of the nodes that have the memory for the work and are not
  themselves in doubt, but no more than four, and at least two if there are two. A node that is down or drained is
  waited for during ten minutes.
- **A node is set aside** when work that failed on it has succeeded on another: twice in a row for errors, or three times
  for deaths. A faulty run succeeds nowhere, so it gets no node set aside. The node is tried again after two minutes, which
  double each time up to an hour, or as soon as it is restarted. At most half of the nodes are set aside in this way.
- **One node's word on the store is checked** (`coordinator/store_watch.py`). Damage to a checkpoint, or to an object that the
  coordinator reads whole, is believed only when other nodes find it too. A node that finds the store unavailable writes a new
  small object under `probes/` every 5 s, reads it back and deletes it. If it fails four times while another node succeeds, it is set aside
  until it succeeds too, and its facets move if there is room. If it passes, and then fails to write a larger object, the probe is as large.
- **So is the leader's.** If the coordinator's own part of a step lacks memory, threads or files, meets another error of the operating system, or finds damage in a
  part of an object, the leader gives way. The run fails if the next leader meets such an error too, or after six tries if none takes over.

A node that is set aside gets only work that the others could not hold even if they were idle. If it leads, it gives way.

## A new coordinator

Workers outlive their coordinator ([operations.md](../docs/operations.md#when-things-fail)). The next one finds them in the
nodes' rosters, and its first call to each shuts its predecessor out and asks what the worker holds. It waits 3 s for
the answers, and longer while they keep coming. It goes on with a
pass under the same job id, if any facet of that very step is still resident (`coordinator/inheritance.py`). It reads
those facets' ledgers before it grids anything on their account, and then asks the gridders for the results of the
units that they had begun. A worker also remembers the tiles of the facets that it has finished, so those are not made again. Any other facet is loaded from its checkpoint, and so is one that holds less than its checkpoint does. Steps with no visibilities, such as a minor
cycle, start again. In a run's statistics, `facets_adopted` and `units_adopted` count what was taken over, and
`facets_restored` counts every facet that went on from earlier work, whether from memory or from a checkpoint.

## The gridders' logs

A gridder writes each unit's subgrid images to its own disk, in the background, and keeps them until every facet has
that unit in a checkpoint (`workers/unit_log.py`). A facet that lacks such a unit is simply offered it again, and pulls
it from the log. That needs no core for gridding and no room in an outbox. Only the rows under that facet are read, and new units do not wait behind these pulls. The log is only a cache: if an entry is
missing, damaged or on a lost node, the unit is gridded again. `units_from_logs` and `units_replayed` count the two cases.
While a facet is being restored or moved, logged units stream on into the others, and it catches up from the logs.

A log holds at most 4 GiB for each gridder and pass, and leaves a tenth of the disk, and at least 2 GiB, free. It is in the
node's scratch folder unless `SKYFACET_UNIT_LOG` names another or is `off`. There is none on a file system in memory.
It is written past the page cache. Logging may take 2% of the time spent gridding, so sparse data are logged only in part. Density passes and passes that solve for gains keep no log.

A lost node takes its own logs with it, so frequent faults also call for frequent checkpoints. From a pass's second fault on,
facets are saved sooner than `--checkpoint-seconds` asks, at the interval of Young's formula: the square root of twice the time of
a save times the time between faults.
