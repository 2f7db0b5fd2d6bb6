# A comparison with cleaning alone takes a small array past its limit on reads

State: open. Found by: reading the code.

**How it shows.** With 40 antennas, 128 channels and `--max-reads 3`, a run with no errors or with 5 degrees reads the data 3.75 times. Its images have errors of 0.97 and 1.12 sigmas, as under a limit of 4.3, which holds.

**Cause.** Its sample can be no thinner than a quarter, and cleaning alone is never cut short. A shallower rival would let false gains pass, so the run spends time to keep its answer right. The guide says so.

**Not tried.** Ending that clean as soon as its verdict is certain.

The expected failure is `test_a_comparison_keeps_within_the_least_limit_on_reads`.
