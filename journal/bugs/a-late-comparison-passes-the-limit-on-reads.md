# A late comparison can pass the limit on reads

State: open. Found by: a trial of the workflow with random findings in place of data.

**How it showed.** One of 374 such runs made 4.19 reads under `--max-reads 4`. It has not been seen on data, and it changes no image.

**Cause.** That run gave up its sample in cycle 1, and then had to be compared with cleaning alone. `_clean_alone`, in `workflows/selfcal/comparison.py`, makes its first residual without asking whether a read is left.
So the limit can be passed by up to one read. That code is older than [the shorter schedule](../fewer-passes.md), but the fault was not reproduced before it.

[An earlier overrun](comparison-overruns-the-limit-on-reads.md) in the comparison is fixed. No test holds this one.
