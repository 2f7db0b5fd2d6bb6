# An audit of the promises

By someone who wrote none of the product or its other tests. The recorder and judge are in
`tests/audit/`. They have their own data, plain HTTP, a Measurement Set made with casacore, and a
float64 direct sum. They borrow the namespaces and injectors of `tests/faults`, and read a plan's
costs with the product's decoder. Fields are 32 degrees wide with w as large as u, so there are
several w-planes, and some samples are flagged, not finite or off the grid.

    python -m tests.audit signals  FOLDER SEED    # plain `skyfacet up`, and signals from outside
    python -m tests.audit network  FOLDER SEED    # etcd, partitions, disks, steps of commits
    python -m tests.audit commands FOLDER SEED    # files, exit codes, bad input, no service

Those commands, and the others below, are as they were run. [One driver](one-fault-driver.md) has since replaced them.

Round 1 followed the code as it changed. Round 2 was on e704ce1, with new seeds.
[A second audit](#a-second-audit-steps-users-and-drains), below, covers what was built since,
[a third](#a-third-audit-thinning-expiry-and-writing-behind) what came after that, and
[a last round](#a-last-round-points-between-pixels) the changes since. [A fifth](#a-fifth-audit-spectra-chains-and-shifts) covers spectra and chains of gains.
[The sixth](#a-sixth-audit-a-hundred-faults-on-separate-machines) ran on separate machines.
[The seventh](#a-seventh-audit-shards-errands-and-cubes) covers shards and cubes. **[The eighth](#an-eighth-audit-restored-lines-spectra-and-following) is the latest.**

## The promises

| | promise | how it was checked | round 1 | round 2 |
|---|---|---|---|---|
| 1 | a complete image is within 1e-6 | corners, seams and 300 other pixels of every image | kept | kept |
| | every chunk is counted once | each facet's chunks, samples and exact weight against what was sent | kept | kept |
| 2 | complete means durable and checksummed | tiles against the manifest and `verify`, at once and after all faults | kept | kept |
| | no partial image | tiles, manifests and `export` asked for during runs | kept | kept |
| | a crashed run resumes | after a kill of every node it grids less than all, or restores facets | kept | kept |
| | on any number of nodes | resumed on smaller clusters, and with no service | **broken** (A) | kept |
| 3 | a predicted chunk is whole and right, or absent | every sample of every chunk, cancelled runs too; none changes or vanishes | kept | kept |
| 4 | accepted data are never dropped | listed after each acknowledgement, and read back byte for byte at the end | kept | kept |
| | every accepted run ends once faults stop | campaigns, and cases made from reading the code | **broken** (B, C) | kept |
| | overload is refused, with a time to retry | a full store, no quorum; of 230 runs, 30 got 429 and 200 completed | kept | kept |
| 5 | progress and state never go back | every answer of every node, against all that ended before it was asked | kept | kept |
| | progress never overstates | against intact checkpoints and receipts that the catalog names | kept | kept |
| | requests are safe to repeat | chunks alone and in parcels, submits; other data under a used index get 409 | kept | kept |
| | no node is needed; zombies, clocks, and old or empty disks do no harm | the campaigns | kept | kept |
| | a paused process is replaced or not needed | each of six roles paused for good, on one node: runs ended in 1 to 22 s | kept | kept |
| | Stokes I, weights, flags, windows and WCS are as documented | two interleaved windows, correlations out of order | kept | kept |
| | off-grid samples are left out, predicted as 0, and counted | every run | kept | kept |
| | `MODEL_DATA` is absent, old or finished | six exports killed while writing, and three in round 2 | kept | kept |
| | an interrupted ingest resumes | the command and the cluster killed together | kept | kept |
| | a job exits 0 only when complete, and outlasts its cluster | a kill of `up` under a waiting command; a cancelled run | kept | kept |
| | job commands work with no service | `ingest`, `status`, `wait`, `verify`, `export` | kept, but for A | kept |
| | bad input: one line, a non-zero exit, nothing stored | 31 cases | kept | kept |
| | the API and Ray need their tokens; secrets are private | 72 requests; Ray with no token and with the API's; files, logs, command lines | kept | kept |
| | a local cluster listens on loopback only | every socket of every process | kept | kept |
| | no process is left behind | SIGINT, SIGTERM and SIGKILL of `up` with a node paused; a command's own cluster | kept | kept |

Not checked here: power cuts ([separate machines](separate-machines.md) has those), damaged objects,
memory caps, Zarr, and every figure of speed or recovery time. That the service opens no path that a
user names, and unpickles nothing, was seen only by reading its routes.

## Findings

No campaign lost data or gave a wrong answer. Three hangs were found by reading the code, and then
reproduced with the command line alone. Neither harness had met them, because their runs are far
smaller than the memory caps.

- **A. A run waited for ever on a later cluster with smaller gridders.** A plan fills its cap and is
  kept for life. `standin` planned under `up --nodes 2 --cores-per-node 1` needed 1,884 MiB; a plain
  `up` on the same machine gave 1,259. Fixed in 55c0783: derived caps now grow to fit the queue.
- **B. Two runs deadlocked after a node was lost.** The later run's facets had no room until the
  earlier ended, but it filled every outbox meanwhile, so the earlier got no gridder. Fixed in 7939ba2.
- **C. One pause of a node froze a healthy cluster.** An earlier run that held nothing and waited for
  a later one kept that one from placing the facets that it had lost or was moving. Fixed in 7939ba2.
- The smallest default gridder cap, 640 MiB, refused `wide` at 4,096 pixels. Raised in 7939ba2.
- The documents did not say that 1e-6 fails where a result all but cancels, when unsealed chunks are
  discarded, or that a model's commit relies on a listing. They do now.

On e704ce1 both runs of B and of C completed, and the run of A went back to gridding under a plain `up`
(we did not wait for its end). These cases, the pauses for good, the full queue and Ray's token were
scripts for the occasion, and are not in `tests/audit/`.

## All the runs

Faults in `signals` are kills, SIGTERMs and pauses of a supervisor, its descendants, its workers, one
process, one node or two, and kills of everything. The machine's load was 20 to 250.

| round | commit | command and seed | faults | requests | chunks read back | inverts / predicts / cancelled | progress held against the store | worst error | violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 47b55a4 | `signals` 1 | 1 | 4 | | | | | void (i) |
| 1 | 47b55a4 | `signals` 1 | 1 | 5,801 | 1,008 | 19 / 17 / 2 | 167 | 8.3e-8 | 0 |
| 1 | 47b55a4 | `signals` 2 | 26 | 36,530 | 5,136 | 77 / 73 / 24 | 3,050 | 8.2e-8 | 0 |
| 1 | 47b55a4 | `network` 3 | | | | | | | void (ii) |
| 1 | 8eb0300 | `network` 3 | 30 | 24,641 | 4,896 | 55 / 51 / 22 | 1,364 | 8.8e-8 | 0 |
| 1 | bbb6ac2 | `signals` 4 | 30 | 31,627 | 6,432 | 66 / 70 / 14 | 2,426 | 9.7e-8 | 0 |
| 1 | 7939ba2 | `signals` 6, 10 users, 800 MiB for facets | 15 | 40,658 | 4,032 | 41 / 44 / 9 | 2,034 | 9.2e-8 | 0 |
| 1 | 7939ba2 | `network` 7, SeaweedFS | 30 | 14,011 | 2,448 | 19 / 20 / 5 | 847 | 6.8e-8 | 0 |
| 1 | cd4be8a | `network` 8, partitions and checkpoints | 21 | 10,202 | 1,632 | 9 / 11 / 4 | 794 | 8.0e-8 | 0 |
| 1 | 47b55a4 | `commands` 1 | | | | | | 6.0e-8 | 0 of 61 checks |
| 2 | e704ce1 | `signals` 21, 6 users, 800 MiB for facets | 19 | 24,280 | 3,312 | 30 / 28 / 6 | 1,537 | 8.7e-8 | 0 |
| 2 | e704ce1 | `network` 22 | 26 | 13,550 | 2,304 | 17 / 16 / 5 | 1,287 | 7.1e-8 | 0 |
| 2 | e704ce1 | `network` 23, SeaweedFS | 20 | 8,907 | 1,536 | 16 / 14 / 4 | 651 | 7.5e-8 | 0 |
| 2 | e704ce1 | `network` 24, partitions, quorums and restarts | 21 | 9,928 | 1,392 | 14 / 13 / 3 | 871 | 7.7e-8 | 0 |
| 2 | e704ce1 | `commands` 2 | | | | | | 7.2e-8 | 0 of 61 checks |

(i) The recorder could not read an empty 204. (ii) Two paused etcd members died of SIGHUP at the moment
when the shell that had started the campaign ended, and nothing restarted them. It was stopped, and
the seed was run again in a process group of its own.

The judge caught all five bugs of `tests/faults/inside/bugs.py` (`network --bug`), but `no-ledger-check`
only at a second try: the first images (600, then 1,300 pixels) were made so fast that faults seldom
met a checkpoint. From seed 6 on they have 1,900 pixels, and each fault waits for an invert to be part saved.

## The other harness

Its saved histories 14, 15 and 16 were judged again with the direct sum: 62 images and 31 predictions
were within 9.1e-8, no progress fell, and of 5,040 chunks only one that it had damaged itself did not read
back. History 5 showed its known loss, 278 chunks. Its checker has these gaps, which this audit covers
unless it says otherwise:

- It counts any checkpoint or predicted chunk in the store as saved, named or not. Progress that rose
  between a put and its commit would pass.
- One restored facet passes for a resumed invert, and no predict is asked to resume.
- Its users send one chunk to a request; the real client sends parcels.
- It has one w-plane, and no run ever waits for memory.
- Any damage to a run's checkpoints excuses its progress from then on, even if a copy is left. Only
  `test_exactly_once.py` checks that case.

### Changes to fault tests

| commit | change | verdict |
|---|---|---|
| b4f00d7 | on a node under libfaketime, `time.sleep` is a timed wait | As strict: no limit, seed or check changed, and the delays are the same. The product's own sleeps are replaced there too, so they are not tested under that skew |
| 7c1caed | the state machine has 20 units for 6, longer steps, rarer checkpoints, 40 examples for 60 | As strict: both versions caught all four bugs put in by hand (no ledger check, no fence, progress of the best facet, no replay of forgotten units) |
| 860d1fa | checkpoints have two copies | Stricter: progress is now checked after damage, until both copies are gone |
| eba6424 | an archivist, more and longer runs for the seeded bugs | Stricter |
| 5a3c33d | zombies; a fault that will not heal is a violation | Stricter, **but** it also raised the time allowed to `repair` from 300 to 900 s, which the journal does not mention. Campaign 2 had failed by an exit code, not by that limit, and the later repairs took under 60 s, so no verdict rested on it. Restored in 5c16d7a |
| 2521916 | the harness's volume servers get `--allow-unsynced` | As strict: their disk is a tmpfs |
| 61f1924 | client tests follow the new route, with more data | As strict |
| 55c0783, 7939ba2, a0519b3 | tests added beside fixes to the system | Nothing was loosened. We read the new admission and queueing rules and found no hang: an idle gridder is never refused a unit for the tail's sake |

## A second audit: steps, users and drains

By someone else who wrote none of the product. The recorder gained astronomers with tokens of their own
(`team.py`). Each ingests an observation with times, antennas and gain errors, and then in turn images it
(weights, taper, selections, sub-bands, two observations, PSF, residual), solves and applies the gains, cleans,
or self-calibrates and branches. Meanwhile they pause, reorder and cancel, try to delete what their run needs,
and race deletions against submissions. A rival trespasses, and a clerk revokes tokens. At the end they delete the
inputs, and the results that are kept are read again. A drain, with a kill of the drained node, is one more fault.

The references are new (`nights.py`): the documents' formulae for weights, a float64 direct sum, and a
least-squares solver. Residuals of cleaning are held to the model and the gains that the service gave out.

    python -m tests.audit signals FOLDER SEED --cores 4 --astronomers 4
    python -m tests.audit network FOLDER SEED --store seaweed --strand leader   # cut from the store for good
    python -m tests.audit corners FOLDER SEED                                   # cases from reading the code

### The new promises

The first audit's campaigns and commands ran again beside these, but not its scripts for the occasion.

| promise | how it was checked | round 1 | round 2 |
|---|---|---|---|
| weighted, selected and sub-band images, PSFs and residuals are within 1e-6 | every product, at corners, seams and 100 other pixels | kept | kept |
| each chunk that a selection touches counts once, in every step | each facet's chunks, samples and exact weight | kept | kept |
| gains are the least-squares fit, and are applied as documented | every table, to 1e-6; `chief_gains` made the last residual | kept | kept |
| a restored image is its residual plus its model times the beam | at and beside each component | kept | kept |
| progress never falls or overstates, though steps are dropped | against intact manifests, tiles and ledgers; shares add up to 1 | kept | kept |
| a product is readable from when it is listed, and never changes | asked for early, after a cancel, and after its inputs and parent are deleted | kept | kept |
| only a complete run is a model | a cancelled cleaning | **broken** (D) | kept |
| every accepted run ends, or can be cancelled | campaigns; the largest run that is accepted | **broken** (F) | kept |
| a pause holds, and the run comes to rest | at most two more products, and at rest within 150 s | kept | kept |
| a drain ends | within 150 s under other faults; a worker lost as cleaning begins | **broken** (E) | kept |
| a node that alone has lost the store stops nothing | the leader or a worker, cut off for the whole campaign | kept, but for H | kept |
| nothing is deleted that a queued run needs; the rest goes, and its space | races with submission; the store's keys at the end | kept | kept |
| an id is never used again | a model under a deleted run's id | **broken** (G) | kept |
| only owners and admins change things; quotas of bytes hold | the rival | kept | kept |
| a revoked token changes nothing at once, and reads nothing after 2 s | on every node, just after it was used there | kept | kept |
| an upgrade keeps the queue and the data | runs of 78f3b10 that were queued, half saved, streamed or complete | kept, but for I | kept, but for I |

### Findings

No campaign lost data or gave a wrong answer. These were found by reading the code, or by trying an upgrade.

- **D. A cleaning that was running or cancelled was taken as a model**, silently half cleaned. Fixed in 440307a.
- **E. Draining the leader could freeze the cluster.** If a facet worker died before its survey, the other facets
  waited for that survey, the lost ones were given no home during the handover, and the handover waited for the
  others to leave. Fixed in 440307a.
- **F. One run could kill every coordinator.** A record just under half of the largest commit was accepted, and grew
  with each step's statistics. Then it could not be completed, failed or cancelled, and each coordinator died of trying.
  Any user could do it. Fixed in f97b8f7.
- **G.** A model could take a deleted run's id. Fixed in 440307a.
- **H.** Drains and plans counted on a node that had lost the store. Fixed in f97b8f7. We saw this and its fix only in the code.
- **I.** An ingest that 78f3b10 left unfinished is refused after the upgrade, and must be begun again. The runbook now says so.
- Not fixed, and harmless: a step that grids nothing reports all its facets as `facets_restored`.

Models of 0 and of 1e-44 to 3e38 Jy, and integers of 1e30, harmed no record and no coordinator. The real client
finished its jobs with a stranded node first in its list. These cases and the upgrade were scripts for the occasion.

### All the runs

The machine's load was 35 to 106. Round 1's trees were the commits named, with the audit's own on top.
A check is one comparison by the judge, and most are of statuses.

| round | commit | command and seed | faults (drains) | requests | runs | results held to a reference | checks | worst error | violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 82d6d32 | `network` 31, the first audit as it was | 19 | 11,937 | 64 | 61 | 8,907 | 8.4e-8 | **failed** (iii) |
| 1 | e2b8566 | `signals` 1, 2 cores | 0 | 622 | 6 | 16 | | 9.7e-8 | 0 |
| 1 | 55479c5 | `signals` 32, 4 cores | 24 (5) | 31,915 | 106 | 258 | 64,081 | 1.3e-7 | 0 |
| 1 | 55479c5 | `network` 33 | 39 (7) | 21,993 | 36 | 72 | 45,525 | 9.9e-8 | 0 |
| 1 | 55479c5 | `network` 34, SeaweedFS, leader stranded | 24 (5) | 20,432 | 19 | 28 | 42,402 | 9.5e-8 | 0 |
| 1 | 8603661 | `signals` 35, 4 cores, 900 MiB for facets | 17 (4) | 17,303 | 46 | 220 | 40,215 | 1.5e-7 | 0 |
| 1 | 8603661 | `network` 36, 4 cores, SeaweedFS, worker stranded | 29 (6) | 17,538 | 9 | 43 | 44,045 | 1.2e-7 | 0 |
| 1 | d1bc913 | `network` 42 | 49 (10) | 22,303 | 26 | 121 | 50,166 | 1.3e-7 | 0 |
| 1 | d1bc913 | `signals` 43, 700 MiB for facets | 44 (12) | 38,241 | 92 | 343 | 83,042 | 1.6e-7 | **failed** (iv) |
| 1 | d1bc913 | `commands` 41 | | | | | 61 | | 0 |
| 1 | 55479c5 | `corners` 1 | | | | | 3 | | **D, E, G** |
| 1 | 8603661 | `corners` 2, stopped by hand | | | | | 3 | | **D, F, G** |
| 1 | 21047eb | `corners` 3 | | | | | 4 | | **F** |
| 1 | d1bc913 | `corners` 4 | | | | | 4 | | 0 |
| 2 | bd6daa2 | `signals` 51, 4 cores, 900 MiB for facets | 25 (6) | 42,513 | 151 | 561 | 90,768 | 1.6e-7 | 0 |
| 2 | bd6daa2 | `network` 52 | 47 (11) | 24,999 | 34 | 123 | 56,190 | 1.3e-7 | 0 |
| 2 | bd6daa2 | `network` 53, 4 cores, SeaweedFS, leader stranded | 28 (5) | 25,186 | 18 | 69 | 57,871 | 8.7e-8 | 0 |
| 2 | bd6daa2 | `commands` 55 | | | | | 61 | | 0 |
| 2 | bd6daa2 | `corners` 54 | | | | | 4 | | 0 |

(iii) Its witness could not read a record with steps, so no progress was held against the store. It now can.
(iv) Two residuals were 7% out, because the judge expected every table of gains to be applied, and
[those that are mostly noise are not](../docs/selfcal.md). bd6daa2 gives it that rule, which is the one thing
that it takes from the code. The same record then had no violation, and the error shown is from that judgement.

### Round 3, after one more fix

On 3ab7a5a, which deletes a run's live report when it is resumed, one short campaign (`signals` 61, with
`--seconds 150 --rest 6 --cores 4 --astronomers 4`) had 10 faults, one of them a drain, 21,962 requests, 100 runs
and 20 pauses of runs, with no violation and a worst error of 1.4e-7; `network` was not run again.
The test of pauses that had failed only gained an assertion, and on the commit before the fix we saw its likely cause in 1 of 9
pauses: the last pause's report was still there, with checkpoints of 4 to 23 units, which all came to rest at 55.
**The fix brings a small fault, which is not mended:** a run that is resumed and paused again before the coordinator
notices stays paused, with its checkpoints, but no longer says that it waits for its owner (3 of 3 tries).

### Can the new checks fail?

We put 13 bugs into a copy of the product, and the judge caught 12: tokens trusted too long, no check of the owner,
no quota, deleting what is needed, tiles left after a deletion, progress ahead of a step, shares lost with dropped steps,
gains out by 1e-5, a residual of an old model, a mirrored beam, a pause that is ignored, and a drain that never ends.
It missed a pause that waits for the step's end, which `test_passes.py` tests. `test_judge.py` tampers with a true record
in four ways, and runs with the other tests.

Not checked: Stokes Q, U and V, MSv4, multiscale cleaning, masks and source lists; whether a model is a *good* one;
a cleaning that diverges (only cycles left out for flagged gains); partly flagged gains; fair shares, priorities and
quotas of runs; that a drain costs no work; TLS and the page; power cuts and damaged objects in the new steps;
more than three nodes. The astronomers avoid a stranded node's API, which only the watcher asks.

### Changes to fault tests since 78f3b10

| commit | change | verdict |
|---|---|---|
| 6bb8ce2, 19998de | the `--crowded` workload; only queued runs count as waiting for memory | Stricter. The plain workload has the same data and requests |
| adc9091 | its cap went from 335 to 343 MiB on four nodes, after campaign 26 failed | The test was wrong. On 1267daa, with no fault, the planner refused all of 8 runs of 9 facets at 335 MiB, and at 343 gave them 2 or 3 slots. But runs of 4 facets then had 4 to 8 slots, for 2 or 3 before |
| 5560295 | none to the test, whose cap came from a plan for a 4 GiB worker | **Loosened, unnoticed.** That plan's credit grew, so the cap went from 351 to 493 MiB, and slots from 3 to as many as 18. 81b28d1, which is ours and was checked by another, asks the planner for the least cap with 3 slots: 337 MiB, and 331 on four nodes |
| 668d086 | the seeded bugs' `get_cached` passes on `start` | As strict |
| several | new signatures in `test_exactly_once.py` and `test_resident.py` | As strict: no limit or example changed. 80c0efb adds an invariant for `lost_progress` |
| several | `test_passes.py`'s helpers moved to `tests/support/passes.py`; new tests there and in `test_supervisor.py` | Stricter: the helpers have the same checks and limits |

`tests/test_overload.py` has not changed, nor had `tests/audit`.

## A third audit: thinning, expiry and writing behind

By a third person who wrote none of the product. The recorder gained calibrators (`calibrators.py`). Each runs the
default self-calibration on data that are thinned by 3, or a slow variant, or one that must go back. It branches while
the parent runs, and keeps asking for the images that are about to expire. One chunk of each plain observation is now large
enough to be written past the page cache, faults can wait for a predict, and the local catalog's server can be paused.
The judge gained balanced and centred solves. It takes the shift, and which of six staggerings was used, from the record.

    python -m tests.audit signals FOLDER 71 --seconds 420 --rest 6 --cores 2
    python -m tests.audit network FOLDER 72 --seconds 420 --rest 8
    python -m tests.audit network FOLDER 73 --seconds 420 --rest 6 --imagers 0 --astronomers 0 --calibrators 3 \
        --only 'kill-[fcgn]*,restart-*,*-manifest-put,*-tile-put,*-checkpoint-delete,cut-workers,pause-facet-worker'
    PREDICTS='--seconds 420 --rest 5 --imagers 4 --astronomers 0 --calibrators 0 --aim predict'
    python -m tests.audit network FOLDER 74 $PREDICTS --only '*-store,*-predicted-put,*-receipt-commit,*-gridder'
    python -m tests.audit network FOLDER 75 $PREDICTS --store seaweed \
        --only '*-store,*-store-server,isolate-gateways,*-predicted-put,*-gridder'
    python -m tests.audit corners FOLDER 76
    python -m tests.audit commands FOLDER 77

These ran once each on 7d345f1, side by side on 16 cores, in 14 minutes. The machine's load was about 85.

| seed | what | faults (drains) | requests | runs | results held to a reference | images expired | worst error | violations |
|---|---|---|---|---|---|---|---|---|
| 71 | signals, every kind of user | 30 (5) | 53,705 | 79 | 277 | 108 | 1.7e-7 | 0 |
| 72 | network, every kind of user | 47 (11) | 37,616 | 25 | 106 | 44 | 1.3e-7 | 0 |
| 73 | self-calibration under kills | 49 (11) | 28,670 | 6 | 70 | 70 | 1.2e-7 | 0 |
| 74 | predicts, with a slow, full or unmounted folder | 59 (13) | 20,171 | 10 | 9 | | 7.5e-8 | 0 |
| 75 | predicts, with S3 paused, full or cut off | 40 (10) | 17,023 | 8 | 8 | | 8.0e-8 | 0 |
| 76 | `corners` | | | | | | 3.6e-7 | 0 of 7 checks |
| 77 | `commands` | | | | | | 6.0e-8 | 0 of 61 checks |

Of the rehearsals before that, three with 6 to 31 faults had no violation. One with none had four, all mistakes in the new
user's own requests. `corners` showed J, and passed after its fix.

### The promises

Every promise of the first two audits that these commands check was kept. So were these:

| promise | how it was checked | verdict |
|---|---|---|
| a thinned PSF or residual is within 1e-6, with each of its chunks once | every one that was kept, with the weights of all the data | kept |
| a complete self-calibration is of all the data | the counts of its image, and the pixels of its last residual | kept |
| balanced and centred gains are as documented | every table whose model was kept, to 1e-6 | kept |
| an image is readable and the same until it expires, and is then absent, not damaged | manifests and tiles, asked for as they expire | kept |
| the end of each cycle is kept, and a branch can begin there | every status; branches from a running parent | kept |
| expired images free their space, whatever crashed | the store's keys at the end | kept |
| progress is saved, though images are deleted and steps dropped | against intact manifests, gains, kept tiles and ledgers | kept |
| each cycle solves for what it is asked to | amplitudes after phases, with the same cleaning | **broken** (J), then kept |
| a predicted chunk is whole and right, though its memory is used again | 74 and 75; 900 MB through 8 outages on a real disk, every sample | kept |
| another gridder repeats an overdue unit | the schedule alone, with writes that hang | **broken** (K), then kept |
| an upgrade keeps the queue | self-calibrations of 81b8b8f, complete, half done and queued, and a branch: all verified | kept |

### Findings

No campaign lost data or gave a wrong answer. All of these came from reading the code.

- **J. A cycle could be left out before it had solved, with no warning.** The rule for ending early compared only the
  settings of cleaning. Amplitudes after phases were skipped, and the noise was 1.7e-3 for 5.3e-5. Fixed in d177740.
- **K. A gridder whose writes hung was given the second copy of its own overdue unit**, since it looked idle. No third
  copy is made, so a predict could wait 12 minutes for it. Fixed in 583fc1e.
- **L.** `verify` of a running self-calibration could call an image damaged that had just expired. We did not see it in
  239 tries. Fixed in d177740.
- **M.** A run that was amended as it came to rest might never say that it was paused. We did not see it in 3 tries. Fixed in 71a8140.
- **N.** On 7d345f1, `verify` did not see that an empty object was lost, such as a list of no sources. Fixed in 9fcb484. It saw
  loss, truncation and a flipped bit, in objects of 5 bytes to 20 MiB.

We also stepped 2,500 runs through `sequels` with random findings and mixes of thinned and whole cycles. None needed an
expired image, a stale residual or discarded gains, or ended on thinned data.

We put six bugs into a copy of the product, and the judge caught each: ends of cycles that expire, expired tiles that stay,
reused memory that is not cleared, memory reused before it is written, a wrong median in balancing, and thinned steps
that pass for whole ones. A seventh, a cycle that may end on thinned data, went in beside the last two, so we cannot say.

Not checked: thinning by more than 3, or with selections or flagged blocks; whether the shift that centring finds is the
true one; the pixels of images that expired; divergence by rising noise under faults; more than 24 antennas or 64 pixels
in thinned runs; power cuts, which alone could show that a write past the page cache is durable.

### Changes to fault tests since 3ab7a5a

| commit | change | verdict |
|---|---|---|
| 81b8b8f | the kills of `test_cleaning.py` and `test_selfcal.py` moved to `kill_as_steps_begin` | As strict: the same steps, roles, waits and assertions |
| aeb0053 | `test_passes.py` waits for a paused run to have no placement, not for its reason | As strict: the wait ends no later, and the assertions are the same. `test_steps.py` checks the reason |
| aeb0053 | `test_steps.py` reads that reason from the API, and has a test of brief resumes | Stricter |
| 76189c5, 00c7e78 | `get_many` in `test_exactly_once.py`; a choice of catalog in `LocalCluster` | As strict |
| 76189c5 | none to the test, but the status gained an argument that the seeded bug `progress-from-memory` lacked | **That case of `test_checker.py` failed, unnoticed.** 63d669d, which is ours and was checked by two others, passes it on |
| cdf2382 | `test_thinning.py` kills a worker and the leader | New. It holds only the PSF to a reference, and the image to its noise. Seed 73 holds the residuals too |
| 5c11217 | our own: the judge counts an expired image as made, and lets it be absent once a status says so | The rest is as it was, and new checks limit what may expire. Earlier records can no longer be judged. Someone who did not write it has since read it, and found it as strict but for the documented expiry |

## A last round: points between pixels

By a fourth person who wrote none of the product. The third audit's seven commands ran once each on f23dc62, unchanged
but for new seeds and `--seconds 360`, side by side on 16 cores, in 11 minutes.

| seed | what | faults (drains) | requests | runs | results held to a reference | images expired | worst error | violations |
|---|---|---|---|---|---|---|---|---|
| 81 | signals, every kind of user | 21 (6) | 44,354 | 53 | 195 | 120 | 1.3e-7 | 0 |
| 82 | network, every kind of user | 41 (8) | 33,670 | 18 | 89 | 44 | 1.1e-7 | 0 |
| 83 | self-calibration under kills | 46 (10) | 25,247 | 6 | 73 | 88 | 1.5e-7 | 0 |
| 84 | predicts, with a slow, full or unmounted folder | 51 (12) | 18,220 | 8 | 8 | | 7.3e-8 | 0 |
| 85 | predicts, with S3 paused, full or cut off | 44 (8) | 13,307 | 10 | 9 | | 7.7e-8 | 0 |
| 86 | `corners` | | | | | | 2.5e-7 | 0 of 7 checks |
| 87 | `commands` | | | | | | 6.7e-8 | 0 of 61 checks |

Since 7d345f1, `docs/promises.md` has not changed, and the lists above still match it. No fault or kill test has changed either.
`test_store.py`'s test of damage is stricter: the object that it loses is now empty.

### The promises

The campaigns' sources lie on pixels and their times do not jitter, so they say little of the new code.
These checks were scripts for the occasion.

| promise | how it was checked | verdict |
|---|---|---|
| fitting between pixels does not depend on faults | 12 such points on 16 facets, with two facet workers and the coordinator killed: the same image, bit for bit | kept |
| a point on a seam or a corner counts once | that run listed 12 sources; 20 single points near where four boxes meet were each listed once | kept |
| `--niter` is the most minor iterations | 16 runs with small budgets through the service, with an automatic mask | **broken** (O), then kept |
| cleaning stays within its plan | that run took 212 of 513 MiB; a box of 1,536 pixels took 77 of its 80 bytes a pixel, and 63 with no fit | **broken** (P), then kept |
| each time lies in one interval, and even dumps have the intervals that they had | 6,000 random sets of times, beside 7d345f1 | kept, but for Q |
| an upgrade keeps the queue | self-calibrations of 7d345f1, two complete and one just submitted, and a branch: all verified | kept |

### Findings

- **O. With `--auto-mask`, a `--niter` that ran out could be overspent, and the run could fail.** A box below the threshold has no
  share of the iterations, but its fit counted as one. The next round's share was then negative, which radler refuses.
  Budgets of 30 and 36 took 32 and 44, and one of 42 failed, with an error and no image. It came with 8849cdd. Fixed in 42e2b8b.
- **P.** A model that is above 50 sigma everywhere took a box to 157 bytes a pixel, for a list of its bright pixels. Fixed in 42e2b8b.
- **Q.** True dumps in a scan of half a second or less, such as 5 that are 50 ms apart, now share one gain. The guide's rule says so.
  It does not say that times are never joined across a gap of 0.1 s: such a dump is solved in parts, as before.
- **R.** The source list joins bright points between pixels that are far apart, because faint components link them. Two of 10,000 and
  5,000 sigma were one row at 9 beams, and two of 100 and 50 were parted at 4. It was no better without the fit.
- A bright negative point is not fitted.

Not checked: jittered times through the service, the fit in a wide field or with a user's mask, and power cuts.

### Again, after the last changes

42e2b8b mended O and P, and bcc325e brought back the memory that idle gridders keep. The seven commands ran once more on
bcc325e, with `--seconds 240`. `network` caps gridders at 900 MiB, where they keep nothing, so seed 98 ran from a copy of the
harness whose cap was 2 GiB, with `--seconds 210 --rest 6 --astronomers 1 --calibrators 1`. Its first start failed at an import, before any cluster.

| seed | what | faults (drains) | requests | runs | results held to a reference | images expired | worst error | violations |
|---|---|---|---|---|---|---|---|---|
| 91 | signals, every kind of user | 14 (3) | 26,336 | 38 | 131 | 42 | 1.5e-7 | 0 |
| 92 | network, every kind of user | 24 (6) | 30,501 | 17 | 79 | 46 | 1.2e-7 | 0 |
| 93 | self-calibration under kills | 28 (6) | 19,080 | 6 | 73 | 86 | 1.5e-7 | 0 |
| 94 | predicts, with a slow, full or unmounted folder | 32 (8) | 14,194 | 8 | 6 | | 6.3e-8 | 0 |
| 95 | predicts, with S3 paused, full or cut off | 31 (7) | 8,734 | 10 | 9 | | 9.8e-8 | 0 |
| 96 | `corners` | | | | | | 1.9e-7 | 0 of 7 checks |
| 97 | `commands` | | | | | | 6.1e-8 | 0 of 61 checks |
| 98 | network, with gridders of 2 GiB | 29 (7) | 20,483 | 21 | 66 | 34 | 1.3e-7 | 0 |

- O's three budgets now took 14, 27 and 38 and completed, and none of 122 random skies overspent. P's box took 67 bytes a pixel.
  By reading alone, a box that its fit lifts above the threshold could still take a share too many, and nothing stops a negative share.
- At a cap of 1 GiB, 12 inverts and predicts, large and small in turn, stayed within their plans; the closest took 420 of 433 MiB.
  Four at once peaked at 539 MiB. Repeated images agreed to 1.3e-10. Pages are dropped only by whoever holds the core, and we found no deadlock.
- No fault or kill test changed in these commits.

## A fifth audit: spectra, chains and shifts

This audit was made independently of the code, and covers what was built after 288205f. The judge had no formulae for the
new defaults, so every campaign that cleaned had begun to fail. Asking its users for the old behaviour would have mended that, and left
the defaults unchecked. So the judge learned them:

- **Spectra.** It reads every plane of every product, and sums a model's terms at each channel. A model of over 50 pixels is degridded
  by ducc0 at 1e-11, which is itself checked against the direct sum at a few samples.
- **Chains of gains.** It decodes the tiles and applies the fast term, the bandpass and each direction by its own formulae (`chains.py`).
  It does not solve for a chain. One user makes the same chain twice, under different faults, and the two must agree.
- **Phase shifts.** It rotates the baselines and turns the phases itself.
- **Two rules are the product's own**, applied to the judge's numbers: which residuals are outliers, and what restoring adds around a very
  bright point. So these checks show that faults change neither, and not that either is right.

New users (`specialists.py`, `--specialists`) shift, refine, and clean with spectra. Some have narrow channels, so that their predictions are packed.
`commands` now exports two runs' corrected data in turn, and kills the export or the cluster.

### Findings

No campaign lost data or gave a wrong answer. S and T were found by making runs with 288205f and then upgrading.

- **S. After an upgrade, a cluster with an older run in its queue could not start.** Plans had gained a field with no default. Reading
  an older prediction needs its plan too, so it would have failed in the same way. Fixed in a7bfbbd.
- **T. An older run's list of sources could not be exported**, because its rows lack the spectral index. One whose length happened to divide evenly
  would have been misread. Fixed in a7bfbbd.
- **U.** The runbook said that an upgrade keeps the queue. The transform has changed, so an older run that still has data to grid
  fails, and says to submit it again. The runbook now says so.
- **V.** Two changes to what an image means were not among the promises: outliers are set to 0 even in a self-calibration's dirty image, and a bright point
  is no longer restored as exactly its model times the beam. The second was 6e-5 of the peak in one campaign. Both are now listed.
- **W.** At the crowded campaign's cap on memory, the planner refused some of the random data, and the campaign counts that as a violation.
  With the seed of `make test`, the first refusal would have come in a user's third round. Since bb323d2 its users draw again.

Our own mistakes: the judge first counted each plane as a step, took a run's twin for one of its inputs, and let a refining run's residual match any
earlier table of gains. [A review](review-of-the-fault-tests.md) found the last, which could have hidden stale gains, and d8c84ca mended it. One corner case
failed because a step has a new name.

### The runs before the last changes

| commit | seed | what | faults (drains) | requests | runs | results held to a reference | worst error | violations |
|---|---|---|---|---|---|---|---|---|
| 1131203 | 101 | `directory`, the earlier users with the new defaults | 27 (8) | 41,545 | 40 | 354 | 2.0e-7 | 0 (v) |
| 2b64262 | 102 | `ceph`, with the new users | 26 (6) | 34,353 | 45 | 247 | 1.8e-7 | **3** (vi) |
| 2b64262 | 103 | `commands` | | | | | | 0 of 67 checks (vii) |
| 2b64262 | 104 | `corners` | | | | | 2.2e-7 | **1** of 7 checks: the step's name |
| 475d2f9 | 105 | `up`, kills and crashes at checkpoints | 15 (3) | 14,760 | 27 | 237 | 1.6e-7 | 0 |

Requests and runs are those of both sets of users, and results are the audit's alone, with each sub-band counted.
(v) The old judge stopped at the first chain, and the record was judged by the new one. (vi) Two were V, and one was the twin. The error shown is
from judging the record again. (vii) It stopped at a mistake in our new check, whose 9 cases then ran by themselves. The last 3 checks were not reached.

### The final audit, on d32fd0f

These ran once each, with new seeds, after the product's last change. Later commits changed only documents and two other tests (bb323d2, 35c3759).

    C='python -m tests.faults campaign --cores 2'
    SOME='--users 2 --imagers 1 --calibrators 0 --pushers 1 --specialists 4 --rest 4'
    $C --seed 111 --faults 24 $SOME --astronomers 2
    $C --seed 112 --faults 15 --cluster up --only random-signal --overlap 1 --rest 5 \
        --users 1 --imagers 0 --astronomers 0 --calibrators 2 --pushers 0 --specialists 2
    python -m tests.faults corners --seed 113
    python -m tests.faults commands --seed 114
    $C --seed 115 --faults 20 $SOME --astronomers 1 --cluster ceph

| seed | what | faults (drains) | requests | runs | results held to a reference | progress held against the store | worst error | violations |
|---|---|---|---|---|---|---|---|---|
| 111 | `directory`: crashes and pauses at commits, kills, a partition | 33 (9) | 31,802 | 78 | 248 | 2,479 | 2.0e-7 | 0 |
| 112 | `up`: random signals, under the default self-calibration | 22 (7) | 40,331 | 50 | 470 | 2,789 | 1.7e-7 | 0 |
| 113 | `corners` | | | | | | 2.3e-7 | 0 of 7 checks |
| 114 | `commands` | | | | | | 8.1e-8 | 0 of 70 checks |
| 115 | `ceph`: the same deck, with an emptied disk of the store | 28 (8) | 25,801 | 56 | 229 | 1,084 | 2.1e-7 | 0 |

| promise | how it was checked | verdict |
|---|---|---|
| 1: an image is within 1e-6, and counts each chunk once | every image, PSF and residual that was kept, in each sub-band; each facet's counts and exact weight | kept |
| the same with spectra, phase shifts, chains of gains, directions and outliers | the formulae above, with the one table of gains that was due | kept |
| a chain of gains does not depend on faults | pairs of equal solves, which must agree to 1e-4 | kept |
| 2: complete means durable and checksummed, and a crashed run resumes | every plane's tiles and `verify`, at once and at the end; runs that outlived a kill of every node | kept |
| 3: a predicted chunk is whole and right, or absent | every sample, also with spectra, shifted, and packed in Ceph | kept |
| 4: accepted data are never dropped, and refusals say when to retry | chunks read back byte for byte. The first set of users sends through the client that repeats slow uploads | kept |
| every accepted run ends once faults stop | within 300 s | kept |
| 5: progress never falls, and never overstates | every status of every node; ledgers, receipts and tiles in the store | kept |
| a facet that is rebuilt from the gridders' logs is right | 15 steps in seeds 111, 112 and 115 took units from logs | kept |
| corrected data and weights change in one step, and `DATA` never does | nine exports, seven killed and one whose cluster was killed; every sample, with plain gains | kept |
| the smaller promises of the earlier audits: pauses, drains, deletion, tokens, quotas, expiry, bad input | as before | kept |
| an upgrade keeps complete runs | from 288205f, by hand, at a7bfbbd only | **broken** (S, T), then kept |

Not checked: whether a chain of gains or a model is a good one; sources outside the image, of which the audit's skies have none; regions; outliers in chunks
that the plan cuts; restored sub-bands and spectral indices, beyond their checksums; images that are not square; the primary beam; exports of chains, residuals
or new flags; H5parm and UVFITS; how often an upload was repeated; that an unfinished older run fails as U says, which was seen only in its plan;
more than four nodes; and every figure of speed.

### On separate machines

Seed 116 ran d32fd0f on ten separate machines with Ceph. It had 19 faults: 8 power cuts (two of the whole site, one of all storage), 3 partitions, 3 pauses,
4 kills and a slow link. There were 41,831 requests and 131 runs, and 574 results were held to a reference, with a worst error of 2.2e-7. The five promises were kept.
The simulation, with seed 117 and 5,000 faults, had no violation.

**"A product never changes" was broken**, 8 times from one cause. While a refining solve ran, a request for the manifest of `gains-2` returned that of `gains-1`,
labelled as such, because a solve took the name of a step that had not begun for its latest. `Run.resolve_product` now knows the steps to come.
**The audit has not been repeated since that change.** The only other change to `src/` after d32fd0f refuses an absurd `plan --terabytes`.

## A sixth audit: a hundred faults on separate machines

This audit too was made independently of the code. Its first aim was a campaign of 100 faults on separate machines that is judged in full, since
[the last one](slow-and-repeated-faults.md#a-campaign-of-100-faults-which-was-not-judged-in-full) was not.

### What the harness needed

- **Faults from inside.** Commands from outside are slow, and can only stop or slow a whole machine. So each machine now deals the same seeded
  timetable and applies its own share (`tests/faults/timetable.py`). Power cuts, slow links, slow disks and the loss of a machine still come from outside.
  The machines' logs are added to the record, so the judge knows when every node was down at once.
- **A judge that finishes.** It used to stop at the first result that was missing, and it kept every status whole. It now judges each run or observation
  by itself, in several processes, and one that it cannot judge is a violation. Equal parts of statuses are kept once. The record of 121,000 requests took about 20 s and 3 GB.
- **A quicker last reading.** Eight readers share it. Its time limit is unchanged.
- **Exports under faults.** A new user ingests a Measurement Set with the command line, solves twice, and exports corrected and then residual data.
  Every sample and weight is compared with the gains that the service gave out.
- **Scrubs under faults.** Another deletes one of its own objects, or flips a bit of it, and runs `skyfacet scrub`. That must name the object, and nothing that is sound.
- **Sums for bandpasses and spectra.** The simulation's data were too noisy for a refinement to change either, so counting them twice went unseen.
  A second test of cut chunks has a bandpass and a source outside the image. We doubled the sums of some units, and it failed by 1e-2 and by 4e-3, for a limit of 1e-4.

### Promises that the earlier lists lacked

We read today's guides against the lists above. These were new, or had been left unchecked.

| promise | where it is made | how it is checked |
|---|---|---|
| corrected and residual data are right, and change in one step, while the cluster fails | formats.md | the exporting user |
| a scrub finds what is lost or damaged, and may run beside other work | storage.md | the scrubbing user |
| a storage machine with an old or empty disk catches up, with no operator | ceph.md | the timetable, and a machine that is destroyed |
| machines may start in any order after they all lose power | ceph.md | power cuts of the whole site |
| a node's own disk is not needed, and its cache and logs are never trusted | promises.md | its folder is emptied or rolled back, and loses unsynced writes |
| a prediction that is packed and rounded is still within 1e-6 | storage.md | every predict on Ceph; 8,000 random chunks, of 1e-44 to 1e34 Jy, were within 3.7e-7 |
| a run's statistics say what it read from the caches | storage.md | a run on a damaged chunk is excused only by them |

### Findings

No campaign lost data or gave a wrong answer.

- **X. A predict said that it had read nothing from the caches or the store.** So when one completed from a sound copy in a cache, though the store's
  copy was damaged, the checker could not excuse it. Its answer was right. Fixed in 597794d.
- **Y. `skyfacet site status` once died of SIGABRT after printing its answer.** The likely cause is that Ceph's threads outlive Python, while the library's
  globals are destroyed under them. 03adc2b skips that. We could not make it happen at will, so the cure is not proved.
- **Z. An OSD whose disk is damaged crashes at every start, for as long as nobody empties it.** A rollback had left its file without the space that is reserved for it,
  and then its disk was filled. Nothing was lost. It is left to an operator on purpose, and [the guide](../docs/ceph.md#what-happens-without-an-operator) now gives the remedy, which we tried.
- Two harmless bugs showed only in the machines' logs. The watcher of Ceph died, and was restarted, when a manager gave an answer that was not JSON. And one manager
  outlived the end of `serve`. 9097f0e mends both.
- On Ceph, each step of a self-calibration of 64 pixels and 8 sub-bands took 3 to 4 s with no fault, so that a whole run took four minutes. We did not find out why.
- A scrub that meets an outage stops, and must begin again. That happened to 16 of the 104 on separate machines.

**The harness was wrong twice.** Its witness counted a predict's unit as saved only if the store held 8 bytes for each value, and a packed chunk has fewer.
In seed 311 it reported "0.999 with 0.984 in the store", before the first fault. We made that user's data again from the seed: one chunk packs from 85,632 to 59,592 bytes.
The witness now reads each unit's index and every value that it names, with their checksums (bbf1ce9). Another review found that stricter.

And `corners` failed with seed 325. Its search for the largest run that is accepted drew the number of facets anew for each try, though the limit depends on it,
so the run that it finally chose was properly refused. The number is now fixed, and another review found that as strict. The same seed then passed. It had also passed with a first
mend, which tried ever smaller runs, and which we dropped on finding the cause.

Our own script also made a mistake in that campaign. After a power cut it took dead programs for living ones, and so left three nodes down for two minutes and
three storage machines for one. Some faults then had nothing to strike, and are not counted.

### Changes to fault tests since 5ef2fc4

| commit | change | verdict |
|---|---|---|
| 0db5480, 5a3cc75 | `test_links.py` is rewritten for the new way of timing links | As strict: each old property is still asserted, now through the real calls, and three are new |
| 5a3cc75 | the simulation's users send through the real client and scrub, and links become slow | Stricter: it only adds faults and checks |
| b35b91f | in the simulation the first request of each kind fails, and each user awaits one sweep | Stricter. It was made because a planted bug was no longer caught in that test's four episodes. It is now caught in 8 of 18, so that test can still miss it by chance |
| 7870edf | in place of that, each kind of request fails once when its sender has had no failure for a second | Stricter. The same bug is caught in 18 of 24 episodes |
| 2c9e60f | the planted torn write tears an object's contents | The test was wrong: once chunks were packed, the tear fell in the padding. As strict |
| 78e5dba, 1a9d925 | `test_packing.py` follows the new formats | Not a fault test. Chunks that were left plain are now held to the same tolerance |
| bcaa009 | `test_attention.py` expects fewer closely watched nodes on a large cluster | It follows a change of design, and is not a fault test |
| f16d21e, fb9925e, bbf1ce9 | ours, described above | Checked by another: as strict or stricter |

We read every change to `src/` for ways to lose data or give a wrong answer. The ones that could have done so were reads from Ceph's replicas, remembered index entries,
reading only part of a gridder's log, keeping a finished facet's result for the next coordinator, and rounding predictions. We found no fault in them.
The simulation's images are too small for a partial read of a log, so we ran 3,000 faults with blocks of 96 bytes and the unread rows set to NaN. There was no violation, and 38 units came from logs.

### All the runs

Requests, runs and progress are those of both sets of users. Results are the audit's alone, with each sub-band counted. The first set's images and
predictions were all held to the reference too. Drains count as faults. The final code is ab25b3d, but for the seven lines of 9097f0e.

| commit | seed | what | faults (drains) | requests | runs | results held to a reference | progress held against the store | worst error | violations |
|---|---|---|---|---|---|---|---|---|---|
| 5ef2fc4 | 3101 | `directory`, a trial of the new judge | 10 (2) | 6,618 | 17 | 36 | 614 | 1.5e-7 | 0 |
| 5ef2fc4 | 3102 | `directory`, a trial of exports and scrubs | 9 (3) | 3,810 | 17 | | 123 | 1.7e-7 | 0 |
| 5ef2fc4 | 311 | **ten separate machines** | 105 | 120,898 | 199 | 658 | 3,927 | 2.0e-7 | **1**: the witness |
| 27967b6 | 3103 | `ceph` | 50 (11) | 28,078 | 31 | 101 | 717 | 1.5e-7 | **1**: X |
| 597794d | 3103 | the same, after the fix | 52 (13) | 33,093 | 42 | 101 | 668 | 2.0e-7 | 0 |
| ebc1d6c | 312 | **eight separate machines**, for ten minutes | 70 | 69,386 | 181 | 584 | 2,419 | 1.9e-7 | 0 |
| ebc1d6c | 3105 | `directory` | 62 (18) | 49,783 | 71 | 157 | 2,100 | 1.7e-7 | 0 |
| ab25b3d | 3106 | `commands` | | | | | | | 0 of 70 checks |
| ab25b3d | 3107 | `--crowded` | 30 | 13,261 | 22 | | 408 | | 0 |
| ab25b3d | 313 | **eight separate machines** | 112 | 96,872 | 197 | 658 | 3,134 | 2.0e-7 | 0 |
| ab25b3d | 321 | `directory` | 55 (17) | 61,051 | 56 | 90 | 1,518 | 2.1e-7 | 0 |
| ab25b3d | 322 | `ceph` | 52 (20) | 51,369 | 36 | 134 | 565 | 1.8e-7 | 0 |
| ab25b3d | 323 | `commands` | | | | | | | 0 of 68 checks |
| ab25b3d | 324 | `up`: random signals, under the default self-calibration | 21 (6) | 40,631 | 38 | 419 | 2,625 | 1.9e-7 | 0 |
| ab25b3d | 325 | `corners` | | | | | | 2.3e-7 | **1** of 7 checks: the test. Then 0 |
| ab25b3d | 326 | `--crowded` | 30 | 17,553 | 47 | | 887 | | 0 |
| 9097f0e | 327 | `ceph`, with faults of the store | 24 (10) | 21,356 | 67 | 142 | 589 | 2.0e-7 | 0 |
| 9097f0e | 401 | `ceph` | 33 (8) | | | | | 2.0e-7 | 0 |

Only seeds 327 and 401 ran after 9097f0e, the last change to `src/`. In the first, a manager again gave an answer that was not JSON, and the watcher tried again.
Neither tested the stopping of `serve`.

### The final campaign on separate machines

Seed 313 ran ab25b3d for 14 minutes, over TLS and with no operator. Three machines ran etcd, a monitor and an OSD, two ran an OSD and a node, two ran only a node,
and one ran the users. From the first fault to the verdict took 18 minutes.

| faults | |
|---|---|
| power cuts that drop unsynced writes, one of the whole site and one of all the members of etcd | 7 |
| storage disks emptied; rolled back by 25 s; filled | 2; 2; 2 |
| a machine with an OSD and a node destroyed, while Ceph was still rebuilding after the last loss | 1 |
| nodes' folders emptied or rolled back | 4 |
| silent machines; partitions; one-way partitions | 6; 11; 11 |
| kills, two of them of every node; pauses | 26; 23 |
| kills or pauses at a step of a commit | 10 |
| clocks stepped by 45 s or an hour | 5 |
| a slow and lossy link; a slow disk | 1; 1 |

Every fault began while a run was under way. The five promises were kept, and so were the smaller ones that the users try. All 5,265 chunks that were read back were as they had been sent.
The 20 exports were right, and the 25 scrubs that finished found the damage that had been done and no other. In 30 passes a facet was rebuilt from the gridders' logs.
Afterwards all three members of etcd voted, and Ceph had every copy.

Not checked: more than four nodes, or images of over 1,900 pixels, under these faults; an erasure code; drains on separate machines; an operator's mistakes; a predict that packs
because a local disk is behind; exports of chains of gains, or of outliers, under faults; an upgrade from an earlier version; and every figure of speed or recovery time.
Only two runs in seed 313 had saved work and outlived the loss of every node, so the promise that a run resumes rests mostly on the campaigns on one machine.

## A seventh audit: shards, errands and cubes

By someone who wrote none of the product, until the three fixes below. The promises are numbered as in [the last full list](promises-audit.md).
No campaign lost data or gave a wrong answer. [The changes to tests](replaced-tests.md#shards-errands-cubes-and-the-native-kernels) were reviewed too.

### What the harness needed

Its runs were too small to be sharded or to be planned on a worker, and none was a cube.

- `--vast` lowers the thresholds inside the nodes. Every pass with planes is then sharded, with two copies of its model, every run is admitted by a sample, and on Ceph workers check the predictions.
  So the protocols are real, but the planner's own choice to shard is not tested. The verdict counts the sharded steps that were seen part saved, and the runs that were seen to wait for a plan.
- `--cubers` adds users of dirty, corrected and cleaned cubes, snapshots, dynamic spectra and `--line-channels`. They read each plane as it finishes, and half of them lose or damage a scratch object.
  The reference is the audit's direct sum, or ducc0 for a large model, with nothing of the product's.
- The witness of saved progress reads shards' checkpoints and planes' records. It takes from the product which units can reach a shard.

### The promises

| promise | how it was checked | verdict |
|---|---|---|
| P1 to P10, P15, P17, P19, P20: right, counted once, durable, and never back | the campaigns and the simulation | kept |
| P18 Every accepted run completes | likewise, and the largest record that is accepted | **broken**. Three causes are fixed, and one is a stated limit |
| P16, P22 to P28, P31, P36: old disks, zombies, clocks, restarts, damaged checkpoints and drains | the campaigns' faults | kept |
| P37 to P44, P48, P50 to P52, P56 to P58, P63 to P66: steps, weights, gains, selections, repeats, steering and deleting | the campaigns' users | kept |
| P105 Planes and dynamic spectra are within 1e-6, whole or absent, with each sample once | every product at 100 pixels and the corners, and each plane's exact weight | kept. That a crash repeats only unfinished planes was not counted |
| A dropped or doubled piece is found | each was planted. The run failed and named the plane. With that check taken out it completed, and `verify` and the judge both failed | kept |
| P106 No result depends on where a shard is | sharded passes under kills, moves and drains | kept |
| P107 Versions never make a wrong result together | a node of 111f88ec ran beside two new ones, which left the format alone. It was frozen through the upgrade and woke, had no workers, and a cleaned cube was right | kept, once, on SQLite |
| A fence lasts one to two minutes, whoever leads | real nodes, with the coordinator killed every 12 s: a fence served at 55 s, and others were refused at 80, 100 and 125 | kept |

Not checked: the bounds on memory and speed (P11 to P14), power cuts and syncing (P78), racks and backups (P82 to P84, P103), the user's files (P69 to P74) beyond the operators' exports, and security beyond tokens and owners (P88 to P95).
Nor were `--fit-order`, `--common-beam`, a cube's single file, or admission at the true size. P101 is known not to hold there, since a sample does not prove that the whole fits. P104 is not built.

### Findings

Two came from `python -m tests.simulation --shards --vast` with new seeds. Each failed request cost a run 30 s, or twice the time of its try, which is minutes at the true size. With enough of them the run outlasted the simulation's patience.

- **A read that failed during planning counted as a refusal** (seed 551001, episodes 5, 12 and 15). It is now repeated on the next worker, as for any errand.
- **So did an error on one node**, such as a full temporary folder (seed 551011 with `--sick`, episode 0). Up to three nodes are now tried before a rest.

`tests/simulation/test_planning.py` has a test of each, and those episodes now pass.

Seeds 5516 and 5517 then showed three more.

- **A cube failed if it had a limit in metres beside a taper or robust weights.** Its weights lay channel by channel, which the new native loop refuses. No fault was needed. It is fixed, with a test in `tests/cubes/test_planes.py`.
- **A cleaned cube was accepted by its sample, and then failed for want of memory.** The harness had brought it to that edge, by sharding a plane on its one gridder, which the product never does. That hook is corrected, but the edge is real, and is a stated limit.
- **The judge called tapered gains wrong**, by up to 6%. Solves had been given a milder taper, and the judge had not. With the documented widths, the same record is within 1e-6.

Reading the code of shards, errands, pieces and uploads with one commit found no race.

### The runs

Each campaign had three cores of a busy machine, and each seed ran once. Requests are those of the audit's users.

| seed | store, and what it stressed | faults | requests | sharded steps | worst error | outcome |
|---|---|---|---|---|---|---|
| 5511 | a folder, `--vast` | 18 | 12,806 | 13 | 1.5e-7 | no breach |
| 5512 | Ceph, `--vast` | 31 | 17,446 | 13 | 1.6e-7 | no breach |
| 5513 | a folder, `--vast`, four nodes, self-calibration | 43 | 59,940 | 80 | 1.8e-7 | no breach |
| 5515 | a folder; uploads with one commit, under faults of etcd and the API | 43 | 14,950 | | 1.4e-7 | no breach |
| 5516 | Ceph, `--vast`, cubes | 28 | 13,607 | 8 | 1.5e-7 | **four cubes failed** |
| 5517 | a folder; self-calibration with the native kernels | 18 | 20,526 | | 2.0e-7 | no breach, once the judge was corrected |

The simulation ran seeds 551001 to 551003, 551011 to 551014 and 551021 to 551023, with about 40,000 faults, and found only the two stalls. They had shards, planning on workers, cubes, sick nodes, late commands and spoilt writes.

## An eighth audit: restored lines, spectra and following

By someone who wrote none of the product. No campaign lost data or gave a wrong answer. [The changes to tests](replaced-tests.md#restored-lines-five-voters-and-builds) were reviewed too.

### The new promises

| promise | how it was checked | verdict |
|---|---|---|
| A surveyed flare stays subtracted, and is drawn with its weighted mean | the judge's own mean, within 1e-6, under faults | kept. No night has a line, a faint flare or a strip |
| A pixel's spectrum has just the finished planes, with their very values | it is asked for while planes finish, and afterwards | kept |
| A Zarr cube has every plane | the command exports snapshots, which must equal the planes bit for bit | kept, twice. Its coordinates were not checked |
| A pass goes on with the other copy of a model while a shard is rebuilt | sharded passes under kills, and the simulation | the results are right. How long a pass waits was not measured |
| Five voters go on with one away and another on a current or rolled-back disk | `tests.faults.absences`, whose recorder is its author's | kept |
| P107 Nodes change their builds while runs go on | the simulation only | kept |
| P104 A run that follows an ingest completes after the seal, with each chunk once, or publishes nothing | `--followers` adds users who send chunks slowly, twice and out of order, and then seal or abandon | **broken**, and fixed before it landed |

`--spectral-frame` was not checked, since the audit has no ephemeris of its own. Nor was anything that the seventh audit left out, but for P104.

### Findings

- **A batch's partial image could be read before the seal**, as `product=batch-1`, even if the ingest was then abandoned. No fault was needed.
- **The guides understated what five voters give up.** To serve after a power cut without the fifth, four must accept some histories with two rollbacks. That is forced, but the fifth disk may be sound and only 10 s late, so the promise that five survive two bad disks became narrower. [The guides](../docs/storage.md#restarting-and-replacing-a-member) now say so.

### Seed 5531 failed once

On 55bdddf4, on five cores beside the whole test suite, three self-calibrations were still advancing 300 s after the last fault. The judge also rejected a 404 for an image that had expired, which was [its own mistake](replaced-tests.md#restored-lines-five-voters-and-builds).

With that clause mended, the seed ran once more, on de236640, with the same flags and five cores of its own. The last run ended 222 s after the faults, and until then the cores were 93% busy.
Serving the users' requests, etcd and the recorder took about two of the five. So we blame the load, but this does not prove it: the code had changed between the two runs, and a seed does not fix the timing. The margin is thin.

### The runs

Each seed ran once, but for 5531. Requests are those of the audit's users.

| seed | flags of `campaign`, beside `--vast` | faults | requests | sharded steps | worst error | outcome |
|---|---|---|---|---|---|---|
| 5531 | `--faults 24 --cubers 2` | 30 | 51,659 | | 1.8e-7 | **failed**, as above |
| 5531 | the same | 30 | 53,565 | 146 | 1.8e-7 | no breach |
| 5543 | `--faults 20 --cluster ceph --cubers 3 --calibrators 0 --no-operators`, on 5fc48d41 | 27 | 34,520 | 38 | 2.2e-7 | no breach |
| 5546 | `--faults 14 --cubers 1 --followers 4 --calibrators 0 --no-operators`, on 5fc48d41 with following added | 17 | 31,992 | 37 | 1.8e-7 | no breach |

The last had seven runs that followed, but only six batches among them, so it says little about joining many under faults. None of these campaigns had the code for upgrading a few nodes at a time.

The simulation, with `--shards --vast`, found no violation in 3,000 faults with seed 5541, 2,000 with 5542 and `--sick`, and 2,000 with 5544 and `--upgrades`, which changed a node's build 152 times.
Three rounds of `tests.faults.absences` with seed 5545 kept all 1,025 commits and 262 objects.

## A ninth audit, after the last fixes

By someone who wrote none of the product, on a308e155. Each seed ran once, and none lost data or gave a wrong answer. [The changes to tests](replaced-tests.md#from-0a0623e1-to-a308e155) were reviewed too.

| seed | flags of `campaign`, beside `--vast --cubers 2 --followers 2` | cores | faults | requests | sharded steps | worst error | outcome |
|---|---|---|---|---|---|---|---|
| 5561 | `--faults 24 --cluster directory` | 7 | 30 | 58,624 | 130 | 1.7e-7 | **failed**, by a mistake of the judge |
| 5562 | `--faults 20 --cluster ceph --calibrators 0 --no-operators` | 4 | 28 | 29,247 | 31 | 2.5e-7 | no breach |

The audit's last runs ended 147 s and 103 s after the faults, of 300 s allowed. The simulation, with `--seed 5563 --faults 1500 --shards --vast --upgrades`, changed builds 116 times and found no violation.

**Seed 5561's judge accused three scrubs of false alarms, but they were right.** They named 16 checkpoints. The history shows that `damage-checkpoints` had just deleted each one that was called lost, and altered each one that was called damaged.
That fault joins its keys with commas, and `Judge._commands_are_sound` takes them for one key. With them split, the same record has no problem. The judge has since been changed so.

**Exercised and kept** were P1 to P10, P15, P18 to P20 and P37 to P42, with cubes (P105), scrubs and exports (P80, P71), pausing, deleting, quotas and revoked tokens. Both campaigns resumed inverts after every node was killed.
For P104, 11 runs followed their ingests with 30 batches among them, and eight of them met faults. Eight of the 11 completed, and the three whose ingests were abandoned published nothing.

**Not exercised:**

- P31. The run whose checkpoints were damaged had all nine facets adopted from living workers. It completed rightly, with no warning and no lost progress.
- Damaged or missing chunks and a full store (P32, P33, P77), old or empty disks of etcd or Ceph (P16, P81), lost storage machines or racks (P82, P103), and backups (P83).
- Upgrades on real nodes (P84). P107 was only simulated.
- The bounds on memory and load (P11, P13, P14), most of security, and `--spectral-frame`.
