# Two runs of one self-calibration differed by several sigma

State: fixed.

[Its entry](../repeatable-cleaning.md) has the cause, the options, the test, and what the fix cannot promise.
