# The new packages, and format 6

## The problem

Five kinds of work were about to meet in the same flat folders. `state/` had 53 files, `service/` 45 and `science/calibration/` 39. Admission and 2,200 lines of building workflows
stood in the HTTP package, so a worker that planned a queued run imported FastAPI. Seven ways of upgrading were spread over three packages.

## Moving files

| option | verdict |
|---|---|
| a package for each job, from its mathematics to its command | Not built. It gives up the layers, which the lint can check |
| keep the layers, and divide the flat folders | Chosen. f2872219 changes only paths and imports, so that `git log --follow` works |
| leave forwarding modules at the old paths | Not built. The docs show only four of those paths, and those stay |

Admission could not move until it had a context of its own (cad4447e), of which the API's is a subclass. It needs two things of an API, a child process and a last check of the sender, and does without both on a worker.

Checkpoints of finished facets name their classes by module, and some of those modules moved. That is safe only because a checkpoint is read by a run that goes on, and a solve under other rules begins again.

## Upgrades

Format 6 was opened once, and its list of fields may be written again until it is released. A home of 513317c5, with a run of every kind under way, joined the tests.

The aim was to delete the code that keeps an old release's behaviour. We read each of the mentions of earlier versions, and guessed wrong about how much could go: nearly all read something that a user has stored, or keep a promise.

| code | verdict |
|---|---|
| the flags `by_parts`, `by_sizes` and `by_cut` | Replaced by [a stated rule](seams.md), which is worked out as a record is read |
| which plain inverts of format 4 go on | Moved from the run's record to the migration, which names their rules as it reads them |
| making every old predict and invert begin again | Not built. It would delete about 150 lines, but they are promised to go on, and a predict's chunks may already have been read |
| rewriting every record in the upgrade, so that no reader need know earlier formats | Not built. Reading in place cannot harm a finished run, and works on a backup that is restored later |
| moving `restore-ms` to `upgrades/` | Tried, and undone. Its documented name is in `formats.ms`, whose readers call it, so the two would import each other. It mends users' files, and not our store |

So `upgrades/` is one package, but not one layer: each of its modules ranks with the package whose records it reads.

## A false alarm

The first trial of the new home failed every cube and mosaic with a bare `AssertionError`. The source had been updated under the running cluster. Its gridders had the class `Rewrite` from one module, and imported those two operations late, with the same class from another.
