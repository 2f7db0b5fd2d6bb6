# The short schedule on real machines

**The questions.** Behind an ionosphere, does the run on 24 machines now take under half of its [3,049 s](selfcal-behind-a-screen-on-32-machines.md#a-third-run-of-a-quarter-of-the-pixels), with no artefact over 50 sigma?
Is the run on 64 machines within 2.5 times its limit? Before either, what do the short phases wait for, now that health, deadlines and the HTTP server have all been changed?
One machine cannot tell, because its nodes share their cores and have no links. Seven small machines first try the scripts, and 24 then run only the thinned cycles, under a profiler.
