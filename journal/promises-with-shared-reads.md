# The promises, checked with shared reads and packed tiles

An independent review recorded what clients sent and got back while nodes failed under load, and held that record against the promises. It had written none of the code.
**No fault gave a wrong answer or lost data.** The judge raised [two other things](#what-the-judge-found): a stated limit of progress, and a gap in the list of observations.

The recorder and the judge are those of [the last check](promises-with-the-index.md), with new users and oracles. The judge imports nothing of Skyfacet.

## What is newly promised

The earlier promises stand, and these are added. Wrappers in the nodes wrote down which paths ran, and the counts are over all the records.

| promise | checked by | verdict |
|---|---|---|
| Reading through peers changes no answer | 18,314 such reads on Ceph, and 518 that had to turn to the store | held |
| Nor does a model that travels as a list | 3,037 shards that were listed and 1,281 that were dense. Some models were half sparse | held |
| A packed tile is served as the bare pixels that its manifest names | 1,829 tiles that were packed without loss, and the checksum of every tile that was read | held |
| A rounded residual is within its `tolerance` of the brightest source | 49 residuals, beside ducc0 on the same sample, gains and model | held, at 5.3% of the tolerance |
| Large facets are as exact as small ones | 10 cleans of 2,304 pixels on four facets, which read their PSF's middle | held, at 1.1e-7 |
| Facets may keep their hosts, and write through their own OSD | 403 placements that would otherwise have differed. 9,020 objects of tiles were named for the writer's own OSD, and 59 for another | held |
| A clean of one image has a verdict once it is complete, which never changes and follows the manual's table | 60 runs, whose negative peaks were also counted again in the image | held |
| `--add-to` gives the residual of all the nights, each with its own gains, and counts each once | 17 runs by the command, on two or three nights | held, at 1.7e-7 |
| An H5parm's directions are applied within 1e-6 | 36 images by the command and 22 predicts, each with four directions | held, at 2.0e-7 |

## The records

Each had a new seed and ran once, on four cores of a busy machine, with etcd and every node in a network namespace of its own. On Ceph, each of the three nodes shared its namespace with an OSD. A folder had four nodes.

| record | commit | seed | faults | requests | runs: complete, cancelled, failed | the judge's findings |
|---|---|---|---|---|---|---|
| folder | 12dd91a10 | 31203 | 31 | 10,904 | 23, 4, 2 | progress; the list |
| Ceph | 12dd91a10 | 31204 | 15 | 9,163 | 31, 3, 0 | none |
| Ceph, large arrays | 12dd91a10 | 31205 | 34 | 9,582 | 9, 0, 0 | none |
| Ceph, dense models | 12dd91a10 | 31206 | 18 | 11,248 | 82, 2, 1 | none |
| Ceph, screens and interference | 12dd91a10 | 31207 | 29 | 6,129 | 5, 0, 0 | none |
| Ceph, images through directions | 12dd91a10 | 31208 | 10 | 4,769 | 33, 1, 0 | none |
| Ceph, predicts through them too | 12dd91a10 | 31209 | 9 | 4,942 | 30, 0, 0 | none |
| folder, after the last fix | bcd428ebb | 31210 | 37 | 15,267 | 62, 3, 0 | progress |
| Ceph, after the last fix | bcd428ebb | 31211 | 18 | 11,178 | 51, 10, 0 | none |

The three runs that failed had followed abandoned ingests, and so had to. The worst error of all that are held to 1e-6 was 3.8e-7.

Constants were changed in the nodes, so that small runs took the paths of large ones. Facets of over 16 pixels were finished and rounded as large ones are, and shared objects had pieces of 16 KiB.
From seed 31206 on, a facet was listed only with a fiftieth of the usual components: before that, even a model of noise was. Seeds 31205 and 31207 had parcels of offers and short units, and 42 of their faults were aimed at a residual or a delta.

## What the judge found

- **Progress counted a checkpoint whose two copies had just been damaged.** This happened twice, within half a second of the damage, and overstated by 0.8% and 1.5% of the run.
  It is [a stated limit](../docs/promises.md#limits), but the brief has no such exception, so the judge still names it. The second run showed null progress, with the exact excess, 2.3 s after the damage.
- **Paging can miss an observation that is sealed between two pages.** Sealing sets its time again, and so moves it to the front. This was seen once, and needs no fault.
  Only the list of runs promises to miss nothing, and none of our commands pages this list. It is not mended, since that needs a new stored field. [The manual](../docs/http.md) now says so, and the judge is unchanged.

## Planted errors

The judge named all 41 kinds that were planted in copies of the records, of which 14 are new. They include one pixel of a rounded residual, a night that a facet did not count, and a verdict that changes.
A missing observation could not be told from the true one in the first record, and was caught in two others.

## Mistakes in the tools

No earlier check was loosened. These were all in the wrappers or in new checks, and the same records were judged again once those were corrected.

- An old wrapper of the packer lacked its new argument, so every run failed. Those two soaks, with seeds 31201 and 31202, were stopped and not judged.
- The oracle took `dirty` after `--add-to` for the data's image. As the manual says, it lacks the starting model. It also took a sample's restored image for a residual.
- The verdict's share of flags was at first held to 1e-6. It [comes from some of the rows](verdict.md), and was up to 2.3% of itself off. It is now held to 3%, and the manual calls it an estimate.
- With seed 31208, the recorder gave its predicts no gains. They were judged as the plain predicts that they were.

## What the records do not cover

- Real links, TLS between workers, more than four nodes, S3, syncing of a folder, restores of the catalog, upgrades, lasting faults and commands with no service.
- Repeats of late units among over 32 gridders, rounding at its true size, and the two last fixes' own cases.
- Stored shares of outliers. The one large run with interference solved in every read and stored none, so its residuals could not be judged.
- A PSF's middle that is lost. Six were deleted or damaged, but no worker was seen to want them afterwards.
- Whether a verdict is wise, `--strict`, `--compare-with`, and cleaning through an H5parm's directions.
- The quality of the image behind a screen. It was limited to 14 reads, ended at 25 times the thermal noise, and warned of it.
- Mosaics, dynamic spectra, late commands and rounded ingests by the command.
