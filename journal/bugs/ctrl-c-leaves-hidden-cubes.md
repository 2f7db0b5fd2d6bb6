# Ctrl-C left unfinished cubes in hidden folders

Script: `ctrl-c-leaves-hidden-cubes`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After Ctrl-C in `invert --cube -o`, a folder `.NAME.partial` stayed for each product, with all the planes so far.

**Cause.** The planes are written by threads, which the command left without unwinding them.

**Fix.** The command tells them to stop and waits up to 5 s. Any draft that is still open at an interrupted exit, in any command, is then removed.

**Test.** In `tests/cubes/test_commands.py`, `test_ctrl_c_leaves_no_unfinished_cube` and `test_a_draft_that_no_thread_will_unwind_can_be_discarded`.

**Cost.** Ctrl-C may take 5 s while planes are being written.
