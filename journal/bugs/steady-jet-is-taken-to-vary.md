# A steady jet on a line of antennas was taken to vary, and good gains were given up

State: fixed. It came after 61a1122a, and no release had it.

Found by: a comparison with 61a1122a, of six jets on ten antennas with phase errors of 15 degrees. The other five were as good as before.

**How it showed.** In two of four draws of the noise, one east-west array had errors of 31.9 and 35.8 sigmas, where 61a1122a has 14.0 and 13.8. The run gave the image of cleaning alone, and warned of that.

**Cause.** Once a run had a direction, the common gains took whole any shared amplitude that the parts of the sky agreed on. Every other term is first shrunk by its significance.
What an unfinished model lacks changes as a line of antennas turns, and so put 2 to 3% of false amplitudes into the gains.

**Fix.** The agreed amplitude is shrunk together with the antennas' own, as it was at 61a1122a. The four draws have 14.3, 13.1, 13.4 and 14.0 sigmas.

**Test.** `tests/science/test_sparse_misses.py::test_a_steady_jet_keeps_its_gains`

**Cost.** A true drift that is too slight for any one antenna to see stays out of the common gains, as at 61a1122a. The directions' light curves take it.
