# An independent review of the streams and of the new ways of writing

## The read-back's replacement loses acknowledged chunks

On Ceph 16.2.15, a debugging option held each request for three seconds inside its primary. Meanwhile one bit of the request was flipped in that process's memory, once.

| pool | read back | checked by the primary's checksum (8bc27c2c7) |
|---|---|---|
| the code 2+2, twice each | put again, and intact | **acknowledged, and then Ceph had no sound copy** |
| three copies, once each | timed out, and not acknowledged | the same |

So one fault on one machine lost data that had been confirmed as saved, where the read-back had mended it. The verdict was to revert, and every upload is read back again.

The change had been allowed on five conditions.

| condition | found |
|---|---|
| only for chunks | met |
| every test of a spoilt write passes unchanged | met only in the letter. Those tests write plain bytes, which never took the new path |
| proved at start-up, with the read-back as its fallback | met, at the first upload |
| one write in 64 is still read back | met, so the other 63 were open to this fault |
| an independent review agrees | **no** |

The checksum still agreed after the flip, so Ceph must keep the one that it took as the request arrived. The danger therefore lasts as long as a request waits in its primary, which is longest under load.
With three copies the other machines probably refused the bytes, by the same checksum. That would not hold on encrypted links, which were not tried.

**The leaner uploads stay.** `tests/store/test_spoilt_uploads.py` spoils them on the way, above each backend and in memory.

**A folder's single read-back stays.** It reads the file from the disk just before the rename, and the one that went read it again afterwards. So a rename that spoils a file is no longer noticed.
The tests' `spoil_writes` makes such a rename, and `write` now acknowledges it. We know of no file system whose rename touches the bytes.

## Columns that are written past casacore

No set was harmed, and no value was wrong. Each export was compared, cell by cell through casacore, with the same export by casacore alone, and with the rule for its values.

| trial | outcome |
|---|---|
| four real sets: a model twice, and corrected data twice, once with flags | the same, and `DATA` unchanged |
| 34 made-up sets: 1 to 40,000 channels, 1 to 2,500 rows, up to three windows and two fields, three managers of the data and three of an earlier column | the same, and casacore could add rows afterwards |
| a column of 4.4 GB, from chunks of random rows | every value right |
| 40 kills at random moments | 34 left the earlier column and 6 the new one, each whole |
| a disk that was truly full, at 13 levels, with the check for room turned off | 8 refusals that left the set as it was, and 5 exports |
| `table.tsm.option` in `.casarc` set to `buffer` or `mmap` | **with `mmap`, replacing a column of no fixed shape was refused as damaged** |

Casacore cannot map the device that stands in for its file. Such a column is now left to casacore.
In an earlier try at the full disk, casacore gave up in a destructor, and the process ended with its sentence. That set was not read afterwards.

## Resumed exports, and rounded chunks

Up to two writers at once exported three different images under one header to one path, in tiles of two sizes. They were killed 108 times, and their drafts were zeroed in places or cut short 69 times.
Whenever the file was there it was exactly one of the images, and the last export equalled a fresh one byte for byte. A tile is trusted only by its bytes, so two results cannot mix.

In 3,000 random chunks with 8 to 16 bits, over 60 decades of values, no sample was out by more than 0.501 of its step, and no weight by more than 3.03%. Flags were kept.
Spoilt headers and wrong lengths raised nothing but the usual refusal.

## The streams, and a command's own engine

- **A command waited for ever, and said nothing, once its folder of sockets was removed.** That folder is in `/dev/shm`, which systemd clears at a logout, and batch systems after a job.
  The keeper now notices within a tick, and starts the coordinator and the workers again in a new folder. A cluster's node already stopped when its scratch folder went.
- A stranger made 36,000 connections to a router in 8 seconds: silent, with noise, and with a true route and half a handshake. A kept connection answered within 7 ms, and each of 8 new ones within 1.7 s, on two cores.
  The process grew by 107 MB, and had only the true caller's link afterwards.
- Four commands that began together on a new home all gave the right image, three times, and left no process.
- By reading: nothing is unpickled before the greeting, the sockets' folders are private, and the fence is checked as a call is carried out.
  Contributions, ledgers and a model's extracts are fresh arrays, and a margin is a view of a tile that never changes. Unsent replies are bounded. Calls that wait are not, but only holders of the secret can make them.

## Tests that were changed

| test | as strict as before? |
|---|---|
| `test_shared_memory.py` and `test_forgotten.py`, deleted | yes: their mechanisms have gone, and `test_streams.py` and the lost calls in `test_uptime.py` test what replaced them |
| the monitors' tests, which now ask `through_elections` | yes: only a timeout is repeated, and one test asserts more |
| `site/test_strangers.py`, `test_local_strangers.py` | stricter |
| `test_limits.py`, which waits for the 65 uploads to end | yes for the budget. It no longer demands that the room is back within half a second, which nothing promises |
| `test_store.py` and the withheld chunk in `faults.py` | yes: only a put's result has changed |
| `test_adoption_window.py`, `test_logs.py`, `test_own_server.py`, the killed exports of `test_ms_*.py`, and the ways of finding processes | yes |
| `test_cleaning.py`'s endless minor cycles | yes: both the child and the threads are covered |
| tests of commands that now use `embedded_engine` | their assertions are the same, but they no longer run on a cluster. None is a test of a node's faults |
| `simulation/cluster.py`, which sends Hogbom's boxes to a child | its faults are the same, but **the product cleans those boxes in a thread, and that path is not simulated** |
| `test_a_pass_goes_on_before_the_new_head_answers`, moved to a cluster of its own | yes. It still races a timer: the pass went on after 2.8 s, and the stopped head was killed after 20.7 s. Its one failure is unexplained |

## Not reached

Power cuts and network file systems under an export, Dysco's sets, a resumed cube or a real cut of an export of a GiB, and parcels of predictions.
The streams were not tried between machines, as another local user, or under a campaign of faults. The changed tests were judged by reading, and those of the science were not judged.
