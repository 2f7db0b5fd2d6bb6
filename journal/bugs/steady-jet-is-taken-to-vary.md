# A steady jet on a line of antennas is taken to vary, and good gains are given up

State: open. It is a regression since 61a1122a.

Found by: a comparison with 61a1122a, of six jets on ten antennas with phase errors of 15 degrees. The other five were as good as before.

**How it showed.** In two of four draws of the noise, one east-west array has errors of 31.9 and 35.8 sigmas, where it had 14.0 and 13.8. The first was traced. It gives the image of cleaning alone, and warns of that.

**Likely cause.** In the second solve of the second cycle, both versions take one source to vary, although none does. That left the amplitudes alone at 61a1122a. Now they differ from 1 by 2 to 3% from then on.
The run goes on to reject 1.7% of the samples, and its final clean loses to cleaning alone.

**Tried.** No fix has been tried yet.

**Test.** `tests/science/test_sparse_misses.py::test_a_steady_jet_keeps_its_gains` is expected to fail.
