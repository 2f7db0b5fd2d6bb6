# A review of shared reads, listed models and packed tiles

An independent review tried to break the changes since 31a3362e3 to workers, tiles, scheduling and ingest. It found no lost data, wrong answer or hang. It found [two tests that could fail by chance](bugs/two-tests-could-fail-by-chance.md).

## What was tried

| trial | result |
|---|---|
| A self-calibration of 3.4e7 visibilities on three local nodes, with facets of 576 pixels. Packing, lists and shared reads were forced on, as between machines. Facet workers were frozen 9 times and killed 5 times, and the coordinator was killed 5 times | It completed and was verified. Its residual was within 7e-8 of the sky's peak from that of a later invert with its gains and model |
| Each image of that run, but its sub-bands | Only the thinned residuals were rounded, and each stated its tolerance |
| A branch from its first cycle | No step had a tolerance, nor did the exported image |
| Exports of its model, PSF, last residual and a rounded sub-band by 513317c5's client | The same pixels as ours |
| 2,000 simulated faults with `--packed`, 500 of them among 36 gridders (seeds 990417 and 990418) | No violation |
| Ingest of a set of 290,000 rows, with and without an H5parm, beside 31a3362e3's | The same images, bit for bit |
| 1,536 random courses of the workflow that `test_deltas.py` draws 40 of, and 2,500 random FITS headers | No failure |

513317c5's client writes no `TOLERANC`, so its file of a thinned residual does not say that it is inexact. The manifest does.

Writing through a machine's own OSD, cancelling, `--continue`, `--add-to` and the viewer were only read. No lying home was tried beyond the unit tests, and memory was not measured.

## The changed tests

| test | as strict as before? |
|---|---|
| `test_room.py`: an admin's clean outgrows the store | Yes. The room is now taken away, and the run must still be seen to wait for it |
| `test_room.py`: an orphan holds the room for a grant | Yes. It fails if a refused grant no longer frees orphans, which we tried |
| `test_room.py`: an orphan arrives before a round | Yes. Only its name changed. The write that it once met is gone, and no operation writes as it prepares |
| `test_lost_results.py`: a clean loses the middle of its PSF, which was deleted | Its object is gone. The new middles are lost, cut short and damaged in tests that compare pixels, but those have no coordinator |
| `test_directions.py`, `support/jobs.py`: no cancelling of a run that may be complete | Yes |
| `test_cancelling.py`, `test_imaging.py`, `test_planner.py`, `test_model_reader.py`, `test_deltas.py`, `simulation/episode.py` | Yes. Their bounds are unchanged, and most gained cases |
| `test_other_programs.py`: a refusal became a result within 1e-6 | Yes |
| `test_every_use.py`: `settings` must be refused for the new kind of run | Yes, for all earlier kinds |

The other changed tests only gained cases or assertions, or followed a new name.
