# A following clean with --subtract was written as another kind of run

Script: `following-clean-with-subtract-exits-1`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** `invert --follow --subtract M --niter K -o X.fits` exited 1 although its run was complete.

**Cause.** Such a clean is made as one plane, which is known only after the seal. The command waited for that only if it had asked for several.

**Fix.** It waits for any run that subtracts.

**Test.** `tests/cli/test_follow.py::test_a_following_clean_that_subtracts_is_written_as_the_plane_that_it_is`

**Cost.** None.
