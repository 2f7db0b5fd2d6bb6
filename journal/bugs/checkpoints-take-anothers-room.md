# One run's checkpoint took the room that was kept for another, and a run that could not save stopped the cluster

Scripts: `core/checkpoints-take-another-runs-room`, `core/making-way-without-room-stops-the-cluster`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With no fault, an invert and a predict that had both been accepted waited for the store for ever. And a run whose checkpoints did not fit was told to make way for a small one, after which neither moved.

**Cause.** A checkpoint left room only for its own step's result. A run that must stop hands out no more work, and keeps its memory until it has saved.

**Fix.** `state/room.py` has the one account of what is promised to queued runs, which the API and the coordinator both read. A pass whose last checkpoint found no room goes on although it should stop. Throwing its work away was rejected, since a long pass might then never end.

**Test.** `tests/simulation/test_room.py`

**Cost.** Each checkpoint lists the queue, if the store tells its free space. In a nearly full store there are fewer checkpoints, a small run waits for a large one's step, and a paused run may go on to the end of its step.

**Later.** Two runs that saved at the same moment each saw the same free space, and S3 told none. [One account](../one-account.md) mends both.

The script can no longer set its case up, since its second run is refused for want of [slack](../one-account.md). With a disk of 220 MB in place of 200, both runs complete, while 61a1122a still stalls.
