# The overload test excused a 412 by fences that were taken after it

Scripts: `overload-judge-excuses-a-412-afterwards`. State: fixed.

Found by: an independent tester of the second opinions.

**How it showed.** A 412 whose cause the judge had not seen became "412 with cause" once one more fence had been taken. This was a fault of [the test](../replaced-tests.md#a-412-under-overload), and not of the service.

**Cause.** The judge counted every fence that was newer than the command's, when the load had ended.

**Fix.** It counts only fences that were asked for before the refusal came. The refusal gives the oldest version of the subject's four keys, so the fences that caused it are at least that new, and one has that very version. The judge demands both.
The tester proposed to count the fences between the command's and the one that is given. But those have all been overwritten, and a real collision would then fail the test.

**Test.** `tests/test_overload.py::test_the_judge_excuses_a_412_only_if_other_fences_took_all_four_keys`, which now takes a fence after the refusal.

**Cost.** None.
