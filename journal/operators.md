# Draining, metrics, and the recipes that were run

## Draining

Any node could already be killed with no harm to an answer. But a kill loses what its facets have
gathered since their checkpoints, up to 300 s, and since every facet needs every unit, the **whole**
cluster then grids that again. Under Slurm, where each node ends on the hour that it was given, this
would be routine.

**Where the wish is kept.** A signal to the supervisor would be simplest, but is forgotten at the
reboot for which the node was drained. So it is a key in the catalog, apart from the node's report,
which only the node writes. The coordinator marks it `vacated` in a commit that expects both that
key's version and its own fence, so a late word cannot count for a newer drain.

**The order.** Facets move by the mechanism that already relieves stragglers. While a facet is away no
gridding is released, so if facets moved first and one found no room, the leaving gridders' outboxes
would never empty. Gridders therefore go first.

**The leader** was the surprise. Standing down opens a new epoch, which restarts every worker on
every node, so a leader that merely moved its own facets and resigned would lose all the others'.
Moving the head without an epoch is more than Ray offers here. So draining the leader drains every
node: no units are handed out, every facet is saved, and only then does it resign. The word to resign
names the fence, so a later coordinator on the same node must save again first.

    python -m benchmarks.draining standin --nodes 4 --cores-per-node 1 --repeats 3 \
        --set antennas=60 --set channels=800 --set dumps=64 --set size=4096  # this script was last at db6d36e

The node is killed half way through an invert of about 20 s, and restarts at once. Times are from the
moment of the kill or of asking for the drain, for three seeds. Errors were 4e-8 to 5e-8.

| node | way | can be stopped after, s | run complete after, s | done again |
|---|---|---|---|---|
| a worker | kill | | 12.4, 14.6, 12.0 | 11, 8 and 9 units |
| | drain | 3.7, 3.1, 3.1 | 8.2, 9.2, 6.5 | none |
| the leader | kill | | 30.0, 24.8, 22.1 | everything |
| | drain | 4.1, 5.2, 3.3 | 16.7, 21.8, 11.5 | none: 4 facets restored |

The drain won all six pairs, by 3 to 13 s. The four cores were shared with other work, and the first
half of the same pass took from 7 to 15 s, so the seconds are rough and the counts are the evidence.
A kill's cost grows with the time since the checkpoints, here only 10 s; a drain's is one checkpoint
and one load. Neither was measured with facets of gigabytes, or on many machines.

**Under faults.** For 150 s on each of two seeds, three nodes with two runs going were drained,
undrained and killed at random: 34 single drains, 8 of the whole cluster, 8 kills of a node that was not
drained, and 14 of the coordinator. All 22 runs were right, and no drain that was waited for took over 4.7 s.
A Briggs invert that was drained 12 times, in both its passes, was within 1.2e-10 of an undisturbed one.
These were throwaway scripts; the fault campaigns do not drain.

## Counting requests in several processes

A node's API is up to four forks on one socket, and a scrape reaches any one. After 400 requests:

| counts are kept | 40 scrapes gave |
|---|---|
| in each process | 82, 99, 104 and 115, ten times each, which Prometheus would take for restarts |
| in mapped files, summed by whichever is asked (`prometheus_client`'s own mode) | 400, every time |

We kept the second. It brought a fault of its own: on a full disk, the first request killed the
process with SIGBUS, as a trial on a full tmpfs showed. An API had needed no disk until then. It now
checks for room, and leaves the request uncounted. Recording a request took 7 µs before that check
and 25 µs with it, on a busy machine.

Everything else is read from the catalog at each scrape, so the coordinator and the workers do no new
work, and nothing resets when the leader changes. With 500 nodes' reports in SQLite a scrape took
0.07 to 0.27 s, for 4,500 series (before the memory figures were added). From every node that would be
two million series, hence `?scope=`.

## The recipes

**Slurm** 22.05 and munge were started by hand on loopback, with one host of three CPUs. etcd,
SeaweedFS and a leader with no cores ran outside it.

| trial | outcome |
|---|---|
| an array of three jobs | three nodes joined, and took 2, 1 and 1 facets |
| `USR1` to one, a quarter through an invert of 1.8e8 visibilities | the job completed; 1 facet moved, no unit replayed, error 4e-8 |
| plain `scancel` of an idle one | its node left in good order, and its scratch folder was removed |
| a job with `--time=6` | signalled by Slurm, drained and completed after 49 s |

A job is one node, because a single job of many would lose them all at its limit. `skyfacet node`
gained `--memory` for this: without control groups, each job would size its caps for the whole machine.

**Prometheus** 2.42 scraped that cluster with the shipped files. With etcd stopped, `CatalogDown` was
firing 75 s later, and no other alert was.

**systemd** was not run. This machine is not booted with it, and `systemd --user` exited at once with
status 1 and no message. The units pass `systemd-analyze verify`, and their `ExecStart` lines, run by
hand, were the storage and the leader of the Slurm trial.

**Backups.** SQLite was copied under a running invert, and the store 1.5 s later, by when all four
checkpoints that the copy named had been replaced. The restored run warned of each, did the work
again, and ended with an error of 5e-8. For the site, an etcd snapshot and a copy of SeaweedFS's
folders were restored after deleting the originals: an old run verified, and a stored observation was imaged.
