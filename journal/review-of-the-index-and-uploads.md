# A review of the index, the uploads, the exports and a slow leader

An independent review read what had changed since 2838dfd47 in these parts, and tried to make it lose data or break a promise. It had four cores of a busy machine.
Its real clusters had SQLite and a folder. It found two faults that were fixed, and one that stays. None lost data or gave a wrong image.

## What was found

| fault | how it was shown | state |
|---|---|---|
| If it is leading that makes a node slow, as equal CPU quotas could, [the lead](slow-leader.md) passed round for ever | A simulation throttled whichever of three nodes led. The lead changed 26 times in 300 s, though a small clean still completed | Fixed. A node's patience doubles whenever it gives way. The same trial now has 5 changes |
| A deletion that read [the index](history.md) just as it was cleared for rebuilding found no users, and was accepted although a queued run needed the observation. The sweeper's own check would have kept the objects | A test clears the index before each of the deletion's reads in turn. It needs a scrub to have discarded the index | Fixed. The deletion's commit also expects `index/head/cleared`, which costs no read |
| A coordinator of 513317c5 that wakes after an upgrade can still sweep a run, and so write `kept/ID` with no mark. Only that release's API expects the format | Its sweep was called on an upgraded catalog. The owner was then charged 9,732 bytes too few, and the scrub's comparison noticed | Stays. A scrub mends it |

By reading, a list that is read across that same clearing can lack rows, in that one answer. Preventing it would add a read to every list.
A woken coordinator of the release has other commits that leave no mark: it gives up idle uploads of models, and abandons or seals the copies of ended regroupings. Those were not tried.

## What held

**The index.** The release made a home with results, a predict, and queued and paused runs, and three nodes of the new code took it over. Two users kept from 85 to 241 runs queued at the moments of the faults, while runs were paused, resumed, cancelled and deleted.
The coordinator was killed and paused, the leader's node was paused and killed, and the index was discarded seven times.
All 425 inverts that were neither cancelled nor deleted completed, within 1e-6 of the release's image. None of 48 lists lacked a run, and all 75 deletions of things in use were refused.
At the end the quotas equalled a count of the records, and the release's client could list the runs and read an image. In an earlier trial the queue had emptied before the first fault, so it showed little.

An API of the release that was left running through an upgrade was refused all seven kinds of command that were tried.
Three commands at once, each with its own service, simulated, imaged and deleted in a home that the release had made. Their images were identical, and a scrub found nothing.

**Uploads.** A real node got 360 connections with TLS and 360 without, twelve at a time. Their bodies were whole, slow, cut, changed by a bit, or longer or shorter than stated.
Others were pipelined, or asked for `100-continue` or for another protocol. No cut or changed body was stored, every acknowledged chunk was there, and all the visibilities read back exactly.
By reading, each body has a buffer of its own, and one that is not wholly filled is never kept.

**Exports.** Four processes wrote 196 MB in 100 tiles, with the thresholds lowered. The caller was killed, then interrupted, and then went on from its draft. Every API was killed, and the run was deleted during an export.
One writer was killed, one paused, and one given a limit on its files' size, but each may have been idle then. Either the new file was exact or the old one stayed, and no process was left.

## The tests that were changed

Every change to an existing test under `tests/faults`, `simulation`, `runtime`, `state` and `service` was read. All are accepted.

| test | verdict |
|---|---|
| `test_a_pass_goes_on_before_the_new_head_answers` | It passes, and fails if the coordinator is made to wait for the head. With a leader that stays, it no longer demands that the pass goes on within 20 s. The next test still does, in simulated time |
| `the_new_head_is_silent` | It now looks when the run ends, which is what it claims. It fails with the same planted bug |
| `a_step_ends_while_the_account_is_read` | It still fails if runs that have lent room are not read again |
| two scenarios of `test_room.py` with more room | Acceptance now demands room for a tile. Their assertions are the same |
| `test_a_day_on_a_cluster` | Slightly weaker: the page may say `pausing`, so nothing there demands that it comes to say `paused` |
| the rest | Names have moved, or lists of keys now have the marks. The simulation's judge is stricter |

## What was not covered

Nothing ran on etcd, Ceph or S3, or on several machines. No backup was restored, no disk was really full, and no export had 4 GiB or was of a cube. No real node was throttled.
The runs under faults were tiny inverts, so none was a self-calibration or followed an ingest. That two leaders cannot both commit was checked only by reading, and by the pauses above.
The change that keeps [rivals' marks](bugs/rivals-marks-pass-for-a-restore.md) from passing for a restore was only read.
