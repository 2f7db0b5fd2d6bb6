# Adding a night deleted a maser

State: fixed. Found by: an independent tester.

**How it showed.** A maser with a mean of 31 mJy had 1.3 mJy after a second night was added by the manual's recipe. The image was good.

**Cause.** The highest threshold of any night was applied to all, even to a night whose own run had rejected nothing. Neither a solve nor the addition tested the outliers for sky.

**Fix.** Each night has its own threshold. A refined solve with `--outliers` [tests them](../what-gains-state.md#outliers-that-are-sky), and the addition spares what it found. If a night's solve made no test, the addition makes one.

**Test.** `test_a_line_stays_while_interference_goes` and `test_a_night_whose_own_run_rejected_nothing_loses_nothing`, in `tests/uses/test_nights.py`.

**Cost.** Such a solve has one more pass: six for the manual's five. A field with the solves of an earlier release takes one more read in each addition.
