# The promises, checked with the index and packed contributions

An independent review recorded what clients sent and got back while nodes failed under load, and held that record against the promises. It had written none of the code.
**No fault broke a promise that was checked.** The last section says what was not.

The recorder and the judge are those of [the last check](promises-with-streams.md), with new users, faults and oracles. The judge imports nothing of Skyfacet. It uses ducc0 at 1e-9 or finer, and direct sums.

## What is newly promised

The earlier promises stand. The documents and the API's descriptions add these, but for the last two, which are older and had never been checked.

| promise | checked by | verdict |
|---|---|---|
| Results are within 1e-6 when contributions travel packed | every run below. In 61 of them, workers packed, to between 0.42 and 0.78 of the doubles in each record's samples | held |
| Paging misses no run, repeats only one that ends meanwhile, and is never stale | 3,929 lists of runs and observations, with each page from any node, and with filters and totals | held |
| An owner's usage follows every change | 128 readings of `/holdings`, which had to return to the byte after deletions | held |
| A quota stops a chunk that passes it by one byte, and `--max-runs` frees a place at once | 16 users, who each sent one request at a time | held |
| Nothing is deleted that a queued run or a kept predict needs | 31 deletions that had to be refused | held |
| A run that waits says why | every status. Seven of the eleven reasons were seen | held |
| A standby's ready coordinator takes over as a new one would | 21 such takeovers. Once the spares were frozen as the leader died, and once killed | the answers held; the time was not measured |
| A large array's last residuals are within 1e-6 | 260 antennas: see below | held where it could be judged |
| A small plane on one grid is within 1e-6 | 97 times that a plane took that path | held |
| `predict --gains` is the inverse of the correction | 10 predicts with plain gains, and 8 with a self-calibration's chain | held, at 3.6e-7 |
| A screen is within 2% of a direct sum, and the same after any fault | two self-calibrations of 110 antennas behind an ionosphere, one of them under faults throughout | held, at 0.29%. See below |
| A command with no service survives the death of its processes | 15 runs by the command, with 34 kills and one frozen API. Three resumed from saved progress | held, at 3.3e-7, and no process was left |

**Screens.** Each run's gains were given to two predicts, on 4 and on 9 facets, which agreed to 7e-8. What they added was held against a direct sum through the screens, in 3 of the 16 channels.
The run's last residual was then within 5.8e-8 of the data less its model and that same effect. The screens' values and pixels came from the client's own code.

**Large arrays.** A residual that rejects outliers can be judged only if its run has stored their shares. Of the seven runs with interference in the first four records, one did, and its read and its delta erred by 2.4e-8.
The other six went on to solve in every read, and made 4 to 9 residuals of all the data. One of those met no fault. In the last check, four skies of this kind in four stored their shares, so **the one-read schedule now seems to give up more often on them**. That costs only time, and [was traced later](fewer-passes.md).
A run in the last record had no interference and rejected no outliers. It too solved in every read, and its last residual erred by 3.7e-8.

## The records

Each had a new seed and ran once, with etcd and every node in a network namespace of its own. Each node had one gridder, and all shared four cores of a busy machine.

| | folder | screens | Ceph | large arrays | after the last fix |
|---|---|---|---|---|---|
| commit | 3ccee8b47 | 5cc188a60 | 5cc188a60 | a5a6646f0 | ee93ae569 |
| seed | 30111 | 30112 | 30114 | 30115 | 30117 |
| nodes, and seconds of faults | 4, 270 | 3, 240 | 3, 240 | 3, 240 | 4, 240 |
| faults | 38 | 36 | 15 | 52 | 30 |
| of them, aimed at a solving pass or a delta | | 25 | | 41 | |
| requests | 12,516 | 5,245 | 9,831 | 7,795 | 11,541 |
| runs: complete, cancelled, failed | 46, 15, 1 | 6, 0, 0 | 37, 16, 0 | 9, 0, 0 | 55, 21, 0 |
| chunks acknowledged, and read back | 1,157, 507 | 18, 16 | 815, 286 | 360, 40 | 1,131, 347 |
| progress held against the store | 222 | 362 | 156 | 660 | 204 |
| worst error of those held to 1e-6 | 3.3e-7 | 7.0e-8 | 3.0e-7 | 3.4e-7 | 3.6e-7 |
| breaches | none | none | none | none | none |

The one run that failed had followed an abandoned ingest, and so had to. All but one record used a folder. The commands with no service had seeds 30113 and 30116, at 5cc188a60 and ee93ae569.

Three functions in the nodes were wrapped, only to write down whether packing, one grid or a spare was used. In the two aimed records, offers also went in parcels and units were short. The traps of `tests/faults` were not used.

**Planted errors.** The judge named all 31 kinds that were planted in copies of the first two records, of which 16 are new. They include a run that a list lacks, a stale row, a total that is one too many, one byte that is still charged, and a screen that is 5% too weak.
Two were missed at first because they changed nothing: one reversed a spectrum of one value, and one lowered a progress that no earlier answer had passed. Both were caught once they were true errors.

## Corrections to the tools

- **The last mend of the judge had weakened it.** It took a predicted chunk's rows from the predict's own answer, so two chunks under each other's numbers would have passed.
  The rows now come from what was sent, or from a regrouped copy as it was read back. Such an exchange is planted and caught.
- In a trial, a chunk seemed to pass its quota. The recorder had sent it with the admin's token.

## What the records do not cover

- Real links, TLS between workers, more than four nodes, S3, syncing of a folder, restores of the catalog, upgrades and lasting faults.
- A long history, a queue of over 64 runs, and quotas when several requests come at once, which the manual says are not exact. The index was discarded and rebuilt under load only twice.
- The reasons `owner_limit`, `room`, `lost_object` and `quarantine`. Of the others, only `ingest`, `paused` and `pausing` were held against their causes.
- Which of a run's passes packed. Many sent doubles, as those that need over 49 bits do, and no thinned residual was held to its `tolerance`.
- The quality of the images behind a screen. Both runs were limited to 14 reads, ended at 20 times the thermal noise, and warned of it. Their predicts met no fault.
- Screens on Ceph, and any large self-calibration's residual there. Its one such run stored no shares.
- Steered planes, mosaics, dynamic spectra, late commands and rounded ingests by the command, which the last check had.
