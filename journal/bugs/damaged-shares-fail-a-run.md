# One damaged object of outliers' shares fails a run, and a scrub does not see it

State: open.

Found by: an independent tester.

**How it shows.** A clean with deltas was paused in its first read, and two bytes of one object under `shares/` were changed. `scrub --read-all` called the run whole, and its progress still counted that unit.
When it was resumed, the step was committed with that object, and the first delta failed the run. With the object deleted instead, the run waited for something that only it could make.
Damage to both copies of every checkpoint does less harm: the scrub names it, and the run does the work again and completes.

**Cause.** `_PageSums` in `operations/delta.py` keeps the names of the gridders' objects among a checkpoint's sums. Each object has one copy, and neither the patrol, `needed_objects` nor the loading of a checkpoint follows those names.
`ReducePass` does not look at them before it commits, and no workflow makes shares again, as a cube does its lost pieces. Confirming an object when it is written does not help, since the harm comes later.

**What is wanted.** Saved work should count only if its shares are sound, and a run should read the data again where they are not.

**Test.** `tests/coordinator/test_damaged_shares.py`, which is expected to fail.
