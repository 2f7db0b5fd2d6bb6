# A day in miniature on separate machines

**The question.** Does `benchmarks.day` sustain 40 MB/s for each machine of 8 cores, with stored data and a machine lost on the way? Does its rate for each machine hold from 8 machines to 32?
On one machine every OSD shares one disk, and a link is a copy in memory.

**The test.** Eight machines come first, with a 4+2 code and no caches, since their disks are small. One more leads. Each sends its own Measurement Sets, and four observations are under way.

**The estimate**, which was written before the machines were started, is 15 to 20 MB/s. It is arithmetic. The mid-size self-calibration takes about 300 CPU seconds a GB, which is eight times the true run's cost for each visibility.
A push, a followed invert, a predict and an export add about 100. Eight cores would then do 20 MB/s if none ever waited.

## The first try

    python -m benchmarks.day --sender I/8 --at-once 4 --rounds 2 --set dumps=16 --set size=1024 --set channels=256

At 7d1b3980 we stopped it after 500 s, when no observation had yet been deleted. That is **under 4.5 MB/s** for each machine. No answer was checked.

- **The benchmark's sky was nearly empty.** Its brightest source had 10 sigmas, so each self-calibration gave up and cleaned alone, in five or six exact reads. That is not the day that was meant.
- **The links limited the ingest.** Four ingests, each followed by an invert, took 85 to 145 s, which is 15 to 26 MB/s for each machine. Every machine sent 175 to 245 MB/s meanwhile, with half of its cores idle.
  [Such links](streams-on-separate-machines.md) carry about 290 with nothing else to do. So a byte of visibilities crosses a link about eight times: to its API, to its parts, back to be checked, and again for the invert.
- The disks of 10 GB were too small. Each self-calibration kept 3.3 GB free for itself, and small uploads waited for room.
- A busy OSD was twice fenced for being slow, for under 20 s.

## The second try

The sky is now bright, and the benchmark fails if a run keeps no gains. Each machine gets a cache of 5 GiB and an OSD of 12 GB, and sends 0.4 GB of each of three observations at once.
One machine's node and OSD are killed in the second round, while its sender goes on. The estimate, again made beforehand, is 8 MB/s: 50 s to ingest, 90 to self-calibrate, and 20 for the rest.

**It sustained 3.7 MB/s for each of the eight machines, where the aim is 40.** That is one run of 544e7726, with `--at-once 3 --rounds 2 --set channels=192`: six observations of 3.3 GB in 675 s.
Every answer was checked. The worst error was 2.7e-7, and the images were within 1.01 times the noise.

| seconds from the first byte | first round | second, in whose self-calibration the machine was lost |
|---|---|---|
| ingested | 75 to 77 | 60 to 72 |
| first image | 85 to 99 | 83 to 104 |
| self-calibrated | 257 to 259 | 341 to 347 |
| predicted, exported and deleted | 292 to 298 | 375 to 381 |

- **The estimate was twice too hopeful.** A self-calibration took 180 s, not 90. The machines spent 1,017 CPU seconds a GB in all, of which gridders had about half during the one sample that we took.
- The ingest by itself ran at 16 to 21 MB/s for each machine. So even that misses the aim on these links.
- The lost machine cost about 85 s, and no answer. The benchmark divides by the nodes that are left, and so prints 4.2.
- The slowest 1% of 334 small runs took 13 s, and of 1,442 uploads 5.1 s.

The three observations went in step, so ingests and self-calibrations hardly overlapped. And a miniature's self-calibration costs far more for each visibility than the true one's.
We did not go on to 32 machines. They could only show whether a rate that is ten times too low stays level.

## What bounds it

    python -m benchmarks.day --at-once 2 --rounds 1 --small-jobs-per-second 0.1

We ran this once on each version, with seed 8802 and the same bright sky, on four cores of a crowded Xeon. The site had four machines in namespaces, with Ceph and three copies. Two observations of 0.28 GB were sent, and every answer was checked.
Other tests of ours shared the cores for the last third of the earlier code's run, so its seconds are somewhat too many.

| | ed3e8ad10, which has the release's speed | ccc236480 |
|---|---|---|
| MB/s for each core | 0.50 | 0.67 |
| the slowest 1% of 36 uploads, s | 1.6 | 0.7 |
| seconds of ingest, of self-calibration, and of the rest | 21, 210, 31 | 16, 169, 19 |
| CPU seconds: gridders | 263 | 259 |
| facet workers | 170 | 90 |
| the coordinator | 58 | 43 |
| APIs and OSDs | 109 | 80 |
| five voters, the supervisors and Ray, which cost the same when idle | 323 | 265 |

**That is at most 1.3 times the release's rate, where the aim was twice.** 40 MB/s on 8 cores allows 200 CPU seconds a GB for everything.

- **The miniature's self-calibration is the bound.** It is over four fifths of an observation's time. The gridders alone spend 460 CPU seconds a GB, which is 3,700 ns a visibility, where the true run's self-calibration takes about 200.
  An observation of 64 channels and 4 dumps has little for thinning and averaging to remove.
- **The stream by itself would fit in that allowance,** at 23 CPU seconds a GB for [a push](checking-uploads.md#a-push-in-turn-with-the-releases-code). On the eight machines above it was the links that held it to 16 to 21 MB/s.

So a faster ingest cannot bring this benchmark near its aim, and a day at 40 MB/s has still not been shown. That needs observations with the true run's shape, on links of 10 Gbit/s.
