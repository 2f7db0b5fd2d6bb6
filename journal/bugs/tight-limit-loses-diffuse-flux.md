# A tight limit on reads can still cost a small array some of its diffuse flux

State: fixed. Found by: `benchmarks/limited_reads.py`.

**How it showed.** Seed 904102 has 32 antennas and phase errors of 5 degrees. Under `--max-reads 4.3` it lost about 40% of its diffuse flux with three of four sizes of sample.

**Cause and fix.** The last solves moved the sky, and no rounds were left for the model to follow. [They no longer do](../tight-limits.md).

**What is open.** If that sky's sample can only be a fifth, it loses 12%, at 1.3 times the noise. With an eighth its flux is right, but it has 1.4 times the noise, and an artefact of 21 sigmas.
Seed 930 loses 7.8%. With the true gains it loses 4.2% when cleaned to the end, and it lost 7.3% after four whole reads. All these runs warn that their limit ended them.

**Second fix.** [Those limits are now refused](limit-on-reads-costs-answers.md). With the least that is allowed, seed 904102 meets every aim with a fifth and with a seventh: `test_slight_errors_meet_every_aim_with_a_large_sample`.
