# A result that is much smaller than its input misses 1e-6

Scripts: `accuracy/source-outside-the-image`, `accuracy/smooth-model-cancels`, `audit/cancelling-result-misses-1e-6`. State: open.

**How it showed.** With a bright source just outside it, a dirty image was off by 6.6e-6, and an empty field by 2e-4. A smooth
model that the baselines resolve out was predicted to 4e-5. Nothing warned.

**Cause.** The kernel's error is a share of the input, and the plan assumes that the result is about as large.

**Fix.** **None yet, but one is possible.** With the supports (10, 9) and an error budget of 1e-8 in `planning/faceting.py`, the
two cases of the test came to 1.1e-7 and 5.9e-7, from 8.8e-6 and 4.2e-5. Budgets of 1e-9 and 1e-10 gained little more for the
model (3.0e-7 and 6.8e-7), so rounding is the limit there. What is missing is the decision. A predict gives out its chunks as it
goes, so it must choose its kernel before it begins, from the model and a sample of the baselines. An invert knows its peak only
at the end, and needs a measure of the sky's coherent power to compare it with: the visibilities' own size is mostly noise, and
would have every large run repeated. It must then be repeated before its step is committed, without its progress going back.

**Test.** `tests/test_cancelling.py`, in which two cases are expected to fail.

**Cost.** None yet.
