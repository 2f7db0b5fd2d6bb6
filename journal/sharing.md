# Forty users on one cluster

## The problem

There was one token, and a queue in order of arrival. Reading the scheduler showed three ways for a run
of a second to wait behind one of a day: all 8 places taken, the facets' memory taken, and, least
obviously, the gridders. A gridder holds two units, and a large run's last a minute. A small run got the
next free slot, as it should, and then sat in it behind a minute's work, for each of its units in turn.

The decisions were tried in simulated time (`tests/support/simulated_cluster.py`), which drives the real
schedules with workers that only count seconds. Times below are simulated unless they say otherwise.

## Gridders for a small run

| option | verdict |
|---|---|
| shorter units | the planner makes them long to spare the exchange, so every large run would pay, always. Not built |
| a long unit yields its core between subgrids | both units' workspaces would be in memory, and a large plan fills the gridder. Not built |
| a reserve of idle gridders | paid for when nobody wants it. Not built |
| **call long units off, and lend their gridders** | chosen: calling off already existed, for speculation |

A run of 4 units beside a day-long one now ends within 8 s, on 1 gridder or 4. The loss is what those
units had done, so the gridders that began one last are taken.

Two versions failed the test that a stream of small runs leaves a large one about half:

1. The credit paid only for lent gridders. On one gridder, small runs then also took ordinary turns
   for free, the credit recovered meanwhile, and each long unit was called off as soon as it began.
   15 units of a minute had not ended after 2,250 s. Now all the time that borrowers have is charged.
2. Gridders were divided between *runs*, and a run with nothing under way went first. So one user
   with 8 small runs could hold nearly all of 4 gridders' 8 slots, whatever the weights; on 12 gridders five runs
   against one got 1.15 : 1. Now they are divided between owners, and then between an owner's runs.

## Memory

A large run makes way by winding down: it begins no units, saves every facet, and is then suspended.
A pause is the same thing. Calling its units off would be up to two minutes quicker, but a run that is
displaced more often than a unit lasts would then never advance. It keeps its place afterwards for as
long as it was out. Runs of several steps showed a hole: they gave their memory back between steps, and
another large run could take it for half an hour. They now keep their turn.

## Fair share

A strict order by past use is simplest, but a newcomer with a day-long run would stop a heavy user
altogether until their use was equal. So use sets weights, as in Slurm, with a floor and with ageing.
A priority that counts against other users would be set to `high` by everyone, so it counts only
among one's own runs, apart from the admins' `urgent`.

## Tokens

A read of the catalog for each request would double a chunk's reads. Signed tokens need none, but cannot
be revoked without a list, which is the same read. So a user's record is trusted for 2 s. Our first
version trusted it for every request, in which time a stolen token could make another, or a removed
admin an account. Only reads and uploads are trusted now.

## Listing runs

CPU time of server and client together, on a busy machine, with 5,000 old runs and 60 queued:

| | ms |
|---|---|
| every record, as before | 1,240 to 1,870 |
| the queue and the last 100, from copies under `unstarted/` and `recent/`: three scans | 47 |
| the same, decoding each copy once | 25 |

We guessed that msgspec was studying the record's type on each call. Keeping its decoder changed
nothing (29 and 30 ms for 160 records), so the records themselves are kept instead.

## Deleting

The first protocol had a submission expect and rewrite a key for each thing that it needs. A run may
read 256 observations, and a commit holds 100 keys. Now it expects one key, and rewrites at most 16.
One key for both directions would do, but a deletion that reads every run would seldom get between
two submissions.

## Fuzzing

schemathesis found no 5xx, at 100 valid and 100 invalid requests for each route, with real names mixed
in. Trying extreme values in each field by hand found what it does not draw: half a surrogate pair in a
telescope's or a preset's name is valid JSON, could not be stored, and gave 500. It is now refused.

## Forty users, for real

    python -m benchmarks.sharing standin --set dumps=8 --set size=2048 --nodes 2 --cores-per-node 2 --seconds 20

One user queues two large runs, four keep eight small ones queued each, and 35 submit one now and then.
All ask for a status twice a second and list the queue every five, with 5,000 old runs in the catalog.
The whole cluster, APIs and catalog included, had four cores of a machine that was busy with other work.

| load average of 32 cores | 13 (`dumps=4`, before listings were cached) | 46 (`--seconds 15`) | 48 |
|---|---|---|---|
| runs, all complete and checked; worst error | 108; 7e-8 | 69; 7e-8 | 83; 6e-8 |
| light users' runs: median, worst, s | 2.8, 6.1 | 33.5, 44.8 | 9.7, 21.1 |
| busy users' runs | 11.1, 21.3 | 63.1, 75.4 | 29.7, 48.9 |
| the two large runs | 19, 21 | 91, 94 | 56, 59 |
| status calls: median, 99%, ms | 113, 524 | 314, 2,086 | 216, 625 |
| listings: median, 99%, ms | 592, 1,397 | 1,189, 3,931 | 1,120, 1,844 |

Nobody starved, and light users waited a quarter to a half as long as busy ones. **The aim of 200 ms for
the slowest 1% of status calls was missed here.** A status costs 3.5 ms of CPU, client included, and each
read of a local catalog 1.2 ms more, so most of those times are waiting for a core or for the GIL.

### On a quiet machine

    python -m benchmarks.sharing standin --set dumps=40 --nodes 4 --cores-per-node 7 --seconds 25

At `cfaadaa`, with the cluster on 28 of the 32 cores of a VM that ran nothing else:

| load average | 35 | 32 | 32 |
|---|---|---|---|
| runs, all complete and checked; worst error | 160; 8e-8 | 188; 8e-8 | 185; 6e-8 |
| light users' runs: median, worst, s | 2.0, 4.3 | 1.5, 6.1 | 1.3, 4.2 |
| busy users' runs | 4.7, 8.7 | 5.9, 10.8 | 6.6, 16.0 |
| the two large runs | 39, 39 | 32, 32 | 32, 33 |
| status calls: median, 99%, ms | 97, 349 | 79, 263 | 89, 295 |
| listings: median, 99%, ms | 774, 1,349 | 604, 1,041 | 558, 1,131 |

**The aim is missed here too.** The APIs share their cores with busy gridders, and the forty askers are
threads of one process, whose wait for its own GIL is in these times. The two were not measured apart.
[The cause](status-latency.md) turned out to be neither, but the local catalog's server.
