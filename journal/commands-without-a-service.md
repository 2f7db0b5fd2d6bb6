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
