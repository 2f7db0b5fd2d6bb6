# A tight limit on reads can still cost a small array much of its diffuse flux

State: open. Found by: `benchmarks/limited_reads.py`.

**How it shows.** Seed 904102 has 32 antennas and phase errors of 5 degrees. Under `--max-reads 4.3` its diffuse flux is 0.8% low with a sample of an eighth, which it now gets. With a fifth, a seventh or an eleventh it is about 40% low, so its good result may be luck. The true gains lose 3%.

**Cause.** It was not traced. The comparison with cleaning alone takes passes from the gains, and the image ends at 1.3 to 1.6 times the noise. [The journal](../diffuse-flux.md#a-sample-that-fits-the-limit) has what was tried.

The expected failure is `test_slight_errors_lose_no_diffuse_flux_if_the_sample_can_only_be_a_seventh`.
