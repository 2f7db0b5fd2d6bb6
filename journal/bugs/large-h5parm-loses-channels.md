# A large H5parm lost its channels

Scripts: services/a-large-h5parm-silently-loses-its-channels. State: fixed.

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** Beyond 2^27 gains, which 2,000 antennas and 16,000 channels reach in five intervals, the file held other gains than the run had applied. An H5parm with over 32,767 times could not be given to a job.

**Cause.** The writer thinned the axis of frequency to that size. An upload's axes had a lower limit than an observation's.

**Fix.** Every solved channel is written, in blocks of time and frequency, so memory stays bounded. A disk without room refuses it before any is written. An upload may have as many times as an observation.

**Considered.** Tables of clock, TEC and bandpass would be small, but cannot hold the slopes of amplitudes, and WSClean 3.1 takes only one amplitude and one phase.

**Test.** `test_every_channel_is_written_however_many_gains_there_are` and `test_each_of_very_many_dumps_may_have_its_own_gains`, in `tests/formats/test_facets.py`.

**Cost.** A gain takes 20 bytes, so such a file may take terabytes. `selfcal` therefore leaves out `sky-gains.h5` if it would pass 3 GB, and prints its size and the command that writes it.
