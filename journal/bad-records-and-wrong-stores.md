# One bad record, or one wrong node, must not stop the cluster

## Records that could be written and not read

**The problem.** `invert --auto-threshold 1e308` on noisy data made a threshold of infinity. JSON has no
infinity, so the encoder wrote `null`, and the commit succeeded. Every later reader of that run failed to
decode it. The coordinator died, each successor died on the same record, and `cancel` answered 500. The
fault campaigns never saw it, because their users only ask for sensible things.

There were two faults: the record was committed, and one record could stop everything.

| option | for | against |
|---|---|---|
| limit `--auto-threshold` | one line | a NaN statistic, a wrong literal or half a surrogate pair does the same |
| store MessagePack, which has infinities | no special values | covers only floats; operators can no longer read the catalog; the API's JSON still cannot carry them |
| **decode every record once inside `encode`** | covers every type and every writer, in one place | one more decode for each commit |

We chose the last. For a run of 100 steps (134 kB), encoding takes 1.3 ms where it took 0.2 ms.

An infinite statistic can be legitimate (a signal-to-noise ratio without noise), so it is stored as the
largest finite number, which compares in the same way, and the reported run now completes. A NaN statistic
fails its run with a sentence that names it, since every later decision would be made from nonsense.

**Containment.** Records can still be unreadable, from corruption or from another version.

- Every loop over records (runs, recent runs, tickets, users, nodes, drains, models, claims, observations)
  now logs and skips what it cannot read. Reports that are rewritten anyway (`live/`, `standing`) count as absent.
- The coordinator catches every error of one run. If it cannot even fail the run, it sets it aside for 30 s.
  The loops that serve all runs call each pass inside `Pass.isolated`. Background tasks restart by themselves.
- The sweeper used to repeat one item for ever if the store refused it, which held up all the others. It
  now tries each item once in a round.
- The owner can cancel and delete a run whose record is unreadable. We first thought of showing every such
  run as failed, and rejected that: a newer node may be able to read it, and a sweep would take its results
  for orphans. Only `cancel` and `delete` use a placeholder, and such a cancellation causes no sweep.

**Not covered.** An unreadable `leader` or `lease` still stops elections. Neither holds anything that a user
gives, and overwriting another version's leader would be worse. An error in a decision that spans all runs
(admission, or choosing a gridder's next unit) still restarts the coordinator.

## A node with the wrong store

**The problem.** The catalog recorded only that *a* store had been created. A node with another store joined,
found no plans there when it led, and failed the runs, which also deleted their checkpoints. Its API would also
have acknowledged chunks that no other node could read.

| option | against |
|---|---|
| keep the store's URL in the catalog | nodes rightly differ in mount points and gateways, and one URL can be two disks |
| check an identity when a node starts, and exit | a mount can change later, and a store that returns empty for a moment would stop every node for good |
| **check an identity in every process, and treat a mismatch as an outage** | one small read for each missing object, and one every 30 s in a process that writes |

Every caller already waits through an outage, so the last needed no new handling. Reads that find their object
are not checked, because each has a checksum. A node takes no part until its first check succeeds. The cost is
that a node which starts during an outage of the store joins only after it, when it could have done nothing
anyway. Such nodes no longer count against a leader as nodes that have failed to join it, or a majority of
them would have made the sound leaders resign in turn.

## A run whose input is missing

An object that is missing from the right store may still come back, from a backup or by being sent again, and a
large run's checkpoints are worth hours. The run is therefore suspended: it frees its workers, says in its
status and warnings which object it waits for, and looks for it every 2 s. We did not pause it for its owner to
resume, since the operator who restores the object is seldom the owner. The schedule still tries the unit four
times first. The run is also tried afresh every ten minutes, in case the object was one that it can make again.

A chunk that is there but *damaged* still fails its run by name. The fault campaigns delete the chunk in three
of ten cases of damage, so their users now cancel a suspended run, and the checker requires each suspension to
name a chunk that the harness damaged, as it does for a failure.

## Identities and marks, in detail

The first node writes an object `identity/ID`, and commits the same ID to the catalog. Each node as it starts, and the leader every 5 s, then writes a **mark** and names it in the catalog.
A store that lacks the identity is another cluster's, and one that lacks the mark is an old copy. Either counts as unavailable. A node with such a store accepts no data, fails no run and does not lead.
To use a copy on purpose, see [the runbook](../docs/runbook.md#backup-and-restore).

A folder can be swapped at any moment, as when a mount drops, so in a folder a mark also follows every write. A folder that is newly mounted takes no writes until another node's mark
has arrived in it, or none has been made for 20 s. It is known by its `.incoming/`, so keep that when you copy it. Have it mounted on every node for the cluster's first start.

Marks that are ahead of the catalog show that the catalog was restored, and users' tokens are then revoked. So an API that has just started answers users with 503 until it has reached the store.
