# Some runs are granted too much room, or too little

State: open.

Found by: independent reviews of [the one account](../one-account.md). None loses data or changes an answer, and no fix has been tried yet.

| how it showed | cause | the test that is expected to fail |
|---|---|---|
| An admin's clean of perhaps 1,057 MB was paused at 0.3% in a store of 900. Everyone was then refused, with 883 MB free | A run that may not fit is granted all that is spare before its first step | `test_such_a_run_leaves_others_the_room_that_it_does_not_need_yet` |
| A paused following run stopped its ingest | Its batches are deleted only when the coordinator takes the run up | `test_a_paused_run_gives_up_its_batches_for_its_ingest` |
| A later user took the room that a following cube needed | The size of its scratch is known only at the seal | `test_a_following_cube_is_granted_the_room_for_its_scratch` |
| A cube of noise kept 210 MB against a quota of 110 | Its finer planes are granted room and charged, but the quota is not asked again | `test_such_a_cube_keeps_no_more_than_its_owners_quota_was_asked_for` |
