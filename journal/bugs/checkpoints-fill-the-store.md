# A run filled the store with its own checkpoints, and then waited for room for ever

Scripts: `second-look/checkpoints-fill-the-store`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With room for 4.4 times its result, an invert stood at 16%. It completed if no checkpoint fell due.

**Cause.** A checkpoint was repeated until it fitted, and nothing kept room for the result, whose commit alone frees the checkpoints.

**Fix.** The coordinator asks the store for its free space before each checkpoint, and skips it with a warning unless 1.5 times the step's result would still fit. [One account](../one-account.md) has since replaced this rule, and covers S3 too.

**Test.** `tests/simulation/test_store_faults.py::test_checkpoints_leave_room_for_the_result`

**Cost.** One question to the store for each checkpoint. In a nearly full store a fault costs more work.

**Review.** An independent review only read the estimates. A run that makes way for another waits for room to save as a pause does, until the preemption times out after ten minutes.
