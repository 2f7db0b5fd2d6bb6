# Catalogs that survive a paused process

Figures are from one shared, busy machine.

## SQLite

A process that is stopped while it holds SQLite's write lock blocks every other writer, the
leader's lease included. One process committed in a loop and was sent SIGSTOP at 20 arbitrary
moments, while another tried to commit:

| | blocked | commit | get |
|---|---|---|---|
| every process opens the file | 12 of 20 | 0.6 ms | 0.01 ms |
| one process opens it and serves a Unix socket | 0 of 20 | 2.0 ms | 1.1 ms |

The socket won. At first it used a connection and a thread for each call, to leave no pool to go
stale. Under load that cost 40 ms a call, and [it was replaced](status-latency.md). Pausing the server itself still stops everyone:
that process is `skyfacet up`, which is not a node.

## etcd

We use the JSON gateway through httpx. The gRPC clients were not tried: we need two calls, and we
need to control retries ourselves. A commit that is sent twice can fail on its own first copy and
report "nothing happened". So a commit is sent once, after a linearisable read that finds a working
member and waits out an election. With three members on loopback, a get takes 3.5 ms, a commit
7.0 ms with that read, and a scan of 20,000 keys 0.65 s. With the leader paused, the next commit
went through after 1.5, 2.5 and 1.5 s.

A member with a rolled-back disk could vote for a lagging one, and so lose commits. The launcher
at first distrusted every disk, which was a mistake: see [restarting etcd](etcd-restarts.md).
