# Electing a leader, and noticing failures

The timers and the cold restart here have since been [improved on](quick-failover.md).

## The problem

Losing Ray's head ends every actor, and the coordinator lives beside the head. Some node has to
notice, start a new head, and have the others join it, within 90 s and with no operator. A false
alarm costs every facet's work since its checkpoint, so it must not happen just because all the
cores are busy.

## Decisions

**Election over the catalog's compare-and-swap, not a library.** etcd has leases and elections, but
SQLite has none, and one mechanism that both run is better tested than two. The rules are a state
machine with no I/O (`node/election.py`), which Hypothesis drives with delayed, reordered and
lost commits. A node takes itself to lead only when it reads back the record that it proposed, so a
commit with an unknown outcome needs no handling of its own.

**No clock is compared with another.** A follower counts the time for which it has itself watched
the lease stand still, at most 1.5 s for each look, and starts again after any failed read. A node's
liveness was first to be the Unix time of its last report, which a skewed clock would make wrong
for good. Instead the lease carries a counter, each report quotes it, and a report is stale when it
is 15 beats behind. The counter stops when the catalog does, so an outage ages nobody.

**Crash only.** Children are stopped with SIGKILL and nothing else. Each is tied to its parent with
`PR_SET_PDEATHSIG`, workers to their raylet included, because Ray's own watch on the parent runs
inside the child, and so does nothing for one that is paused.

**A hang is found by asking.** The supervisor sends the head and the raylet an HTTP/2 greeting, and
the API an HTTP request, and waits without blocking for any reply. A connection alone proves
nothing: the kernel accepts on behalf of a paused process. The coordinator touches a file.

## Measured

Three one-core nodes on one 32-core machine that was also doing other work (load about 13), SQLite,
no run in progress, one trial each. The time is from the fault until every node that can has joined
the present epoch with new worker processes. It leaves out restoring checkpoints.

| fault | SIGKILL | SIGSTOP | SIGTERM |
|---|---|---|---|
| the coordinator | 5.4 s | 20.7 s | |
| the head | 5.4 s | 17.1 s | |
| a follower's raylet | 4.3 s | 16.2 s | |
| a whole follower, restarted by `up` | 2.7 s | | |
| the whole leader | 4.4 s (restarted by `up`) | 13.3 s (another node takes over) | 4.6 s |

With each node in its own network namespace, a leader cut off from both other nodes, but not from
the catalog, was replaced after 48 s. It rejoined 2.7 s after the cut was mended. That is the slowest
case: the followers' raylets take 15 s to give up on the head, and the leader then allows 20 s.

No process was replaced, and the fence did not change, in any of these:

- four nodes confined to two cores, with 16 busy loops on the same cores, for 60 s;
- 25 nodes starting together on four cores (ready in 27 s, all workers up after 39 s), and 20 s after;
- the leader of a three-member etcd paused for 25 s;
- the catalog paused for 17 s (this one is a test).

Workers run at niceness 5, so that the supervisor and Ray get a turn. Ray's default is 15, which
would leave workers almost nothing on a machine shared with other programs. Neither value was
measured against the other.

## Not measured

Failover in the middle of a pass, a leader cut off from a real store, and more than 25 nodes. Each
node reads the catalog once a second and writes to it every four, so 500 nodes would ask 500 reads
and 125 writes a second of etcd.
