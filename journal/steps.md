# Runs of several steps

## The problem

A weighted image with its PSF takes three passes, and self-calibration will take a number that is not
known in advance. To its user that is one run. A run's record held one plan, one set of checkpoints
and one manifest.

## Options

**A parent run with hidden children**, whose ids follow from the parent's. Each child is an ordinary
run, so passes and commits would not change. But all that a user does to a run would then touch two
records: cancelling must stop a child from being submitted just after, the parent's progress is
either a second commit that lags or a sum over records that are read at different moments, and every
listing, quota, pause and deletion has to know which runs are hidden. Not built.

**A list of steps in the one record.** The record's checkpoints belong to the first step that has no
manifest. One commit names that step's manifest, forgets its checkpoints and raises the progress, and
so begins the next. Cancelling, pausing and fencing stay one compare-and-swap on one key.

We chose the list. It costs a larger record, which every checkpoint rewrites:

| steps | record | to decode |
|---|---|---|
| 1 | 2.2 kB | 0.03 ms |
| 3 | 4.5 kB | 0.06 ms |
| 192 | 219 kB | 2.1 ms |

So a run may have hundreds of steps, but not thousands: etcd takes 1.5 MB in a request. Plans, models
and manifests stay in the store, and the record only names them.

## What one record makes dangerous

A commit rereads the record and tries again until it is certain. The thread that names a checkpoint
can outlive its pass, so it could name a PSF's checkpoint as one of the image, with a ledger that
looks right. Separate records could not have had that fault. `FencedRun` is therefore bound to the
step at which it was made, and raises `StepEndedError` once the record has moved on. The same error
tells a repeated `complete` that its first try did land.

## Between steps

The coordinator treats the next step as a run that has just been queued, in its old place. So it gives
up all its memory, and a step is resumed after a crash by the code that begins it. In four runs of
three steps, the steps' own seconds left 0.08 to 0.11 s of the whole unaccounted for.

A step's share of the progress is fixed when it is submitted, from its plan's cost. Steps that are not
known in advance can be appended by the commit that ends a step, out of the share that is left.

A finished step's product is whole and checksummed, so it is served at once, and kept if the run is
cancelled. The PSF comes before the image, so that the image's manifest can hold the beam.

A record from before there were steps is read as a run of one (`decode_run`).
