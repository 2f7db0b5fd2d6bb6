# A worker that was given up can still store more than was kept for its run

Scripts: none. State: a stated limit remains. It can delay another run, but cannot stop it.

Found by: `tests.simulation.room`.

**How it shows.** A gridder is paused just before a put. Its unit is done again, and the run fills its room. The first put then arrives, so the run stores more than was kept for it, and another run may have to wait.

**Cause.** Our stores do not refuse a put for being late, and the coordinator cannot tell a late put from one that will never come.

**What was tried.**

| attempt | outcome |
|---|---|
| A slack of a half, and then of a quarter | Late writes in the simulation outgrew both. Room for any fixed number of late puts is passed by one more. |
| [Looking at the room before each repeat](orphans-take-a-runs-room.md) | It was kept. It covers whatever has arrived by then, and so every crash. |
| Keeping the first attempt's room for 120 s before a repeat, if none is spare | The expected failure passed with its pause of 100 s, and failed as before with one of 200 s. No wait is long enough, since a dead machine never says that its attempt has ended. Each loss would also stop a run for longer than a late write does. |
| A fence in a folder: each worker has its own place for temporary files, which is removed when it is given up | It was tried on bare files. The late object never got its key, but a writer that had its file open still took all 10 MB until it closed that. So this would shorten the excess, and not prevent it. |

Ceph can shut a client out, which should be a true fence, but we have not tried it. S3 has no such thing for a put.

**What holds.** Each such attempt stores one result at most. It is freed when its run next begins a step in a store that is short of room, or lacks room, or ends.
If that run is paused or waiting, it is [freed when any other lacks room](waiting-runs-orphans-stop-another.md). So every accepted run still ends, which the campaign checks in a store that never grows for orphans.

**On the real system** it has not been shown. The one put that found the store full in seed 9103 [has other possible causes](checkpoints-outlast-their-pass.md).

**It stops no accepted work.** The README had said that it could, so we tried the worst case. A node is paused in a put, which arrives after 100 s, and its writer then dies before it can tidy up. Objects of that run fill the whole room of another, in a store with no other free byte.
The other run completes with the right image within five minutes of simulated time, whether the first is still in its pass or has ended. No code was changed for that.

**Tests.** That is `tests/simulation/test_room.py::test_a_late_write_only_delays_the_run_whose_room_it_takes`. `test_a_late_write_stays_within_its_runs_room` is still expected to fail.
