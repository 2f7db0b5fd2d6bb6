# Commands when no cluster is up

**Problem.** With no service to be found, a command starts one for its own duration. Two commands
may do so at once on one home; either may end first; and a command must not mistake a restart of a
real cluster for there being none, or it would take the home's lock and make `skyfacet up` fail.

**Options**, weighed by their failure cases and not built side by side:

1. Every command starts a whole cluster. `status` would pay for Ray, and a second command would lose
   its API, in the middle of a transfer, when the first one ends.
2. A detached cluster, stopped by the last command to leave. If all the commands are killed, it runs
   on for ever.
3. Every command serves the API to itself, on a thread; workers are a separate matter.

**Chosen: 3.** The API has no state and SQLite takes several processes, so any number of commands
can do this at once, and nothing outlives a command. A job command checks the home's lock before it
submits and while it waits, and starts a temporary cluster whenever the lock is free. A second lock
marks that cluster as temporary, so that later commands share its workers without depending on it.
The price is that a run goes back to its last checkpoint when the command that started the cluster
leaves first. Locks decide all this, not `cluster.json` or a pid, which a killed cluster leaves stale.

## The cluster gave way to forks

**Problem.** That cluster was 11 interpreters, with Ray and Redis, which spent 17 CPU seconds, mostly on imports. A small invert took 16 to 18 s on four cores, of which its pass took 0.3.
The API's thread also kept the command from forking, so an ingest started new interpreters for its senders.

| option | |
|---|---|
| start the same cluster sooner | a prototype took 12 s |
| a second imager, in memory | a prototype took 1.4 s. It stores nothing, so nothing resumes, and every feature would be written twice |
| workers as threads of the command | not built: they would share one interpreter lock, and none could be killed or held to a cap |
| fork the command itself | not built: it may have threads or open tables by then, and the service's imports would follow its own |
| a daemon that outlives the command | not built: see option 2 above |
| **a keeper, started before the command's imports, whose forks are the API, the coordinator and the workers** | 3.3 s as first built |

The locks above still decide who has the workers. Calls go over the cluster's streams, so the new runtime is 60 lines.
The coordinator's process runs each node's `Membership`, and the keeper reuses `ManagedProcess`, the memory caps and the count of outside kills. So elections, marks of the store and the blame for crashes are the cluster's own.

- **The keeper has one thread and never opens the catalog.** Neither a lock nor a connection to SQLite may cross a fork. Even its tidying is done in forks.
- **It always stops by SIGKILL**, and then forgets the nodes. An orderly stop would wait on uvicorn's polling, and could not end a paused process.
- **A lost coordinator takes its workers with it.** Adopting them would save the work since the checkpoints, on one machine, for a fault that takes the whole command far more often.
- **A thread of the command replaces a killed keeper**, on the same listening socket, since senders in other processes know only that address. A handler of SIGCHLD would have had to interrupt casacore's calls.
- **The queue waits for the workers**, for up to 2 s. A run that came before them would sleep 0.2 s for a gridder and up to 0.25 s for its facets.
- **Ended runs are swept as a later command stops.** A coordinator sweeps after 5 s, which few now reach.

SQLite is opened by each process, and not served on a socket. One that is paused in a commit holds the others up until the keeper kills it, after 15 or 20 s.

## What was measured

`python -m benchmarks.whole_commands` ran on 8 cores of a machine of 32, in turn with the code of 513317c5, on new data each time. Every error was under 2e-7.
The host was busy with other work during one turn of each, which gave the largest figures. The later code is b6ffa276, which also has a faster ingest, predict and transform.

| seconds, in three turns | before | after |
|---|---|---|
| no service, 60 MB: invert to FITS | 11.7, 12.9, 21.0 | 2.9, 3.3, 4.3 |
| predict to MODEL_DATA | 11.0, 11.7, 26.2 | 3.0, 3.9, 5.8 |
| `status` | 2.0, 2.0, 3.8 | 1.4, 2.1, 2.6 |
| no service, 5e7 visibilities: invert | 14.1, 15.2, 23.2 | 5.3, 7.1, 10.5 |
| predict | 24.8, 26.6, 32.9 | 6.4, 7.3, 12.9 |
| a running cluster, 60 MB: invert | 2.7, 2.9, 5.4 | 2.1, 2.6, 4.1 |
| the same again, already ingested | 1.7, 2.0, 3.8 | 1.6, 2.2, 2.7 |
| predict | 2.8, 3.4, 7.2 | 2.6, 3.1, 4.1 |
| `status` | 0.78, 0.87, 1.18 | 0.51, 0.60, 0.78 |

With no service, a small job is three to four times as fast, and takes about the 3 s that we aimed at, though the medians are over it. On all 32 cores the invert took 2.3, 3.2 and 7.5 s.
**On a running cluster, we aimed at half of the time, and a job's gain is within the scatter.** Its command spends 1.0 s of CPU, nearly all on imports:
Typer, pydantic and httpx take 0.4, astropy 0.3, and NumPy and the reader of results 0.2.

On four cores of a crowded machine, with no service, a set of 2.3 GB was inverted in 5.6 and 6.0 s, ingest included, where WSClean took 21.1 and 20.4.
One predict to MODEL_DATA, of the set as ingested, took 7.9 s against 19.6. The two images differed by 1.2e-4 of the peak, which was not traced; direct sums check ours to 2e-7 on this preset.

## The fixed seconds

These are the milliseconds that each removed piece took on a busy machine, by `-X importtime` or a timeline of requests.

| change | saves | of |
|---|---|---|
| no collection of garbage during imports | 650; 60 | the service's imports; the command's |
| SciPy's `fft`, `spatial` and `special` load when used | 360 | the service's imports |
| files are opened while the keeper imports | up to 800 | a job on a Measurement Set |
| what the outputs need is imported while the run goes | 600; 1,500 | a clean; a self-calibration |
| httpx's own command, with Rich, is never imported | 70 | each process |
| the command builds only the schemas that it uses | 70 | every command |
| Redis and X.509 are not imported for the engine | 135 | the service's imports |
| looking for an input's sub-bands, and the cluster's user name, load no transform and no records | 95 | a job |

**Wrong guesses.** We expected a wait between steps. It is 10 ms, or 0.4 s of a self-calibration of 24 s, so it was left alone. Small passes are slow within: 60 tiny chunks take 0.3 s.
Turning pydantic's plugins off gained nothing measurable. A rarer collection of garbage for the whole command gained about 0.1 s, but might let freed uploads pile up, so it was not kept.
Building the server's schemas lazily made it slower, and FastAPI warned. In the command it silently dropped `--priority` and its group, since a model has no signature until it is built.

**The floor.** Python and NumPy start in 0.1 s. The keeper's imports take about 0.8 s, of which FastAPI and the schemas are 0.4, and 330 modules of dataclasses most of the rest.
astropy takes 0.25 s to import, for one header. Going further needs a service with no HTTP, or a FITS writer of our own.
