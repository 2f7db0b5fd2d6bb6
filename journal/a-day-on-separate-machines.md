# A day in miniature on separate machines

**The question.** Does `benchmarks.day` sustain 40 MB/s for each machine of 8 cores, with stored data and a machine lost on the way? Does its rate for each machine hold from 8 machines to 32?
On one machine every OSD shares one disk, and a link is a copy in memory.

**The test.** Eight machines come first, with a 4+2 code and no caches, since their disks are small. One more leads. Each sends its own Measurement Sets, and four observations are under way.

**The estimate**, which was written before the machines were started, is 15 to 20 MB/s. It is arithmetic. The mid-size self-calibration takes about 300 CPU seconds a GB, which is eight times the true run's cost for each visibility.
A push, a followed invert, a predict and an export add about 100. Eight cores would then do 20 MB/s if none ever waited.
