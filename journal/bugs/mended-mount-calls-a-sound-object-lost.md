# A read that was under way when a mount was mended called a sound object lost

Scripts: `mended-mount-calls-a-sound-object-lost`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** A node had an old copy of the store mounted. When the right one came back, a read in flight got 500, 5 and 8 times in 20 such changes. Nothing was lost.

**Cause.** The read missed in the old copy, and then checked the store that was mounted by then.

**Fix.** An object is read once more after the check has passed.

**Test.** `tests/state/test_identity.py::test_a_miss_just_before_the_right_store_comes_back_is_no_loss`

**Cost.** An object that is absent is asked for twice, and the store checked twice.
