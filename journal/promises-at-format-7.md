# The promises, checked again at format 7

An independent tester checked commit 1a3c674a, after the first fixes since 6f4d27a4, and found no breach. The check was short, with about 15 minutes of
faults, so it does not rule out rare errors.

## Method

The nodes were the unchanged programs, as separate processes on eight cores of one busy machine. In the first three trials each node and each of
etcd's three members had its own network namespace. Users sent plain HTTP to nodes chosen at random, and each request and answer was recorded with its times.
The judge of the earlier audit imports nothing of Skyfacet. It held each answer against all that had been answered before, and held images and
predictions against ducc0. A witness compared reported progress with what the store held.

| trial | load | faults | requests | runs |
|---|---|---|---|---|
| four nodes and a folder | ingests, inverts, predicts, cleans, self-calibrations, cubes, following runs, regrouping and late commands | 43 | 17,021 | 59 complete, 2 cancelled |
| three nodes and S3 | ingests by several senders, shared fences, pipelined and cut uploads, inverts, predicts, a clean and calibration | 36 | 6,299 | 34 complete, 4 cancelled |
| three nodes and a folder | one self-calibration that stores outliers' shares, made once in calm and then repeated | 18 | 1,069 | 5 complete |
| two nodes and SQLite | cleans with deltas, of chunks that are cut between units, with 0.4% and 6% of interference | 19 kills, 5 pauses of a run | not recorded | 7 complete, 2 of them in calm |

The 97 faults of the first three trials were of 58 kinds. Workers, coordinators, nodes, leaders, members of etcd, gateways and the whole cluster were killed,
paused, cut off or restarted. Links lost, reset or changed packets. Disks were emptied, rolled back or nearly filled, and checkpoints were damaged.
The counts of requests leave out those of the command line and the Python client.

## Verdicts

- **Images are right, and count each chunk once.** This held. The worst error of an image, residual or plane was 1.9e-7, and the manifests' counts were exact.
- **Complete means durable, and a crashed run resumes.** This held. Every accepted run completed unless it was cancelled, and no finished product changed.
- **A predicted chunk is whole and correct, or absent.** This held for 1,208 chunks. The worst error of a whole prediction was 1.6e-7.
- **Accepted data are never dropped.** This held. None of 2,142 acknowledged chunks went missing, and the 921 that were read back were unchanged.
  Every 429 and 503 had `Retry-After`, and no answer was 500.
- **Progress never goes back or overstates.** This held, and was compared with the store 654 times. Progress was null only after both copies of a checkpoint had been damaged.
- **Several senders make one whole observation.** This held for 20 observations, each from three to six `ingest` commands with `--sender` or `--shard`.
  Of the 107 commands, 26 were killed and run again, 28 were paused, and none gave up. Each observation was sealed with the right counts, and its image was within 1.1e-7.
  The tester's own check first expected the sum of the two hands' weights. The manual specifies the lesser, so the check was corrected, and the same record was judged again.
- **Fences and uploads keep their order.** This held. In 26 rounds, a shared fence voided no other, and abandoning an ingest voided a late opening and a late chunk.
  In 156 pipelines of uploads, every acknowledged chunk was listed, and the upload that was cut short never was. Voided fences and revoked tokens were refused.
- **Cancels, pauses and deletions are final and whole.** This held. No ended run changed, nothing that was deleted came back, and its space was freed.
- **Faults change no decision and no outlier's share.** This held. Each repeated self-calibration took the same 26 steps, gave the same gains, and gave the same image to 3.1e-11.
  The cleans stored the same shares as in calm, and their residuals were within 1e-8.
- **Nodes recover, and sound work is not blamed.** This held. No run failed. After the first two trials every node was active with all its workers,
  and in those trials the longest stall with no fault in force was 13 s.

## What was not checked

The trials did not include Ceph, real machines, power cuts, wrong clocks, upgrades, restores of the catalog, quotas, long queues, or TLS and proxies in front of the API.
The first and third kept their store in memory, so they did not test syncing. There were no hung disks, no faults that last for minutes, and no workers that crash by themselves,
so the check shows only that outside kills are not blamed on work. Screens, H5parms, mosaics, polarisation, deep fields, shards of facets, `--bits`, objects that go to S3 in parts,
and more than six senders were left out. The default self-calibrations of the first two trials were held to order and durability, and their residuals had no oracle.
The known bugs were not tried again, and no errors were planted in these records to test the judge.
