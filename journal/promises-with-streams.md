# The promises, checked with streams and deltas

An independent review recorded what clients sent and got back while nodes failed under load, and held that record against the promises. It had written none of the code.
**No fault broke a promise that was checked.** It found one loss of quality that needs no fault: [a repair swung the sky to and fro](bugs/a-repair-swings-the-sky.md). That is mended on four skies of five.

The recorder and the judge are those of [the last audit](promises-audit.md), with new users, faults and oracles. The judge imports nothing of Skyfacet. It uses ducc0 at 1e-9 or finer, and direct sums.

## What is newly promised

The 187 earlier promises stand, except that a residual which only steers may be coarse, and that outliers may be judged once. The documents add these.

| promise | checked by | verdict |
|---|---|---|
| A lost or reset stream costs only time | resets in mid-call, cuts, pauses and kills, under a mixture of runs | held |
| Offers in parcels count each unit once | 1,461 parcels under faults, 753 of them with 2 to 32 units | held |
| A new coordinator adopts the workers without Ray's head | the leader killed and the next head frozen, 8 times | the answers held; the time was not measured |
| A clean's delta is within 1e-6 | 36 deltas against the data less the model | held, at 1.7e-8 |
| A self-calibration's last read and its deltas are within 1e-6, given the stored shares | 13 residuals, from the gains and shares as they are served | held, at 1.8e-8 |
| The stored shares are whole | 10 runs. Planted interference kept at most 0.02% of its residual, and other samples 99.75% | held |
| No run ends with a coarse residual | every residual that a large run ended with | held |
| A steered plane's dirty image, PSF and residual are exact | 16 planes of 1.1e6 visibilities | held, at 4.7e-8 |
| A parcel of predictions has the chunks asked for, in order, and ends only before one that is not listed | 3,360 chunks, 1,104 of them packed; 43 parcels ended early | held |
| Rounded chunks read back byte for byte, and images are within 1e-6 for their values | 81 runs on chunks of 8 to 16 bits, which the recorder rounded by the documented layout | held |
| `ingest --bits` stores the set's samples to half a step, and its weights to 3% | 17 ingests by the command, each killed once and repeated | held |
| An export that is cut and repeated gives the run's pixels | 17 exports, each killed once its draft had pixels | held |
| A thinned residual is within its stated `tolerance` | only that 30 of them state one | **not judged** |
| A screen is within 2%, and the same after any fault | | **not judged** |
| A command with no service survives the death of its processes | | **not judged** |

Checking uploads by Ceph's checksum had been withdrawn before these records were made, so every upload was read back.

## The records

Each had a new seed and ran once, with etcd and every node in a network namespace of its own, on four cores. Each node had one gridder.

| | folder | Ceph | aimed at deltas | after the mend |
|---|---|---|---|---|
| commit, and seed | ea7638f7e, 20271 | ea7638f7e, 20272 | 59936c75b, 20273 | 9c490f860 with the mend, 20274 |
| nodes, and seconds of faults | 5, 420 | 3, 420 | 4, 400 | 3, 150 |
| faults | 44 of 41 kinds | 46 of 44 kinds | 50 | 20 |
| of them, aimed at a delta or a read that stores shares | | | 35 | 14 |
| requests | 24,973 | 14,450 | 17,894 | 4,697 |
| runs: complete, cancelled, failed | 155, 8, 3 | 113, 1, 0 | 41, 2, 0 | 4, 0, 0 |
| chunks acknowledged, and read back | 3,771, 1,302 | 1,791, 703 | 1,575, 392 | 288, 32 |
| progress held against the store | 397 | 288 | 1,299 | 506 |
| worst error of those held to 1e-6 | 2.6e-7 | 3.8e-7 | 1.5e-7 | 1.5e-8 |
| longest stall with no fault in force | 8 s | 4 s | 3 s | 2 s |
| breaches | none | none | none | none |

The three failed runs followed ingests that their user abandoned, and so had to fail. The last two records used a folder. In 39 of the 49 aimed faults the pass had a checkpoint.

The nodes ran unchanged, except in the third record. There offers went in parcels, as among over 32 hosts, and units were short. The command's size for resuming an export was lowered from a GiB to nothing.

**Planted errors.** The judge named all 23 that were planted in copies of the first and last records. Seven are new: a pixel of each kind of delta and of a steered plane, a unit's lost shares, a parcel's wrong or missing chunk, and rounded samples.

## Corrections to the judge

- It now asks a run which product `residual` stands for, as [an earlier review](review-of-format-6.md) advised. The limit for mosaics is the same, and they erred by 1e-4 at most.
- The new check of parcels at first raised an alarm on the first record. The recorder had asked for 36 chunks of regrouped copies that have fewer, and was rightly refused.
  The judge now demands that refusal for such a request, and allows it for no other. The same record was judged again.

One plane of a trial run erred by 8.8e-7. Its clean had cancelled a subtracted model, and the judge measures against the image of their sum. Beside the dirty image's peak that is 6e-8.

## What the records do not cover

- Real links, TLS between workers, and more than five nodes. So no caller left 64 MiB unread.
- Syncing, since the folder was in memory. S3, restores of the catalog, upgrades, lasting faults and mixed processors were not tried again.
- Plain cleans with deltas, and steered planes, on Ceph. Its two large runs were self-calibrations.
- Both copies of a checkpoint damaged: that fault found nothing to strike. Nor were any spoilt unit logs or cache entries reported on a folder, although 1,329 files were spoilt on Ceph.
- The restored image of a large self-calibration, its residuals from before the last read, its branches and its exports of corrected data.
- The format of packed predictions, which the client's own code unpacked. Only the values were judged.
- How many tiles a repeated export fetched, and an export of a real GiB.

## A short repeat after the last mends

One more record on a folder, with 15 faults, had no breach. It was not independent, since it was made by an author of the code.
The judge first stopped, as it expected a regrouped copy's chunks to be cut like the original's. It then took each chunk's rows from the one that was served alone, with the same limits.
