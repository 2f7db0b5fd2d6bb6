# Starting Ray without `ray start`

## The problem

A job command with no service starts a cluster for itself, every new epoch restarts every raylet,
and nodes may have one core and 4 GB. So Ray's start-up time and idle size both matter. `ray start
--head --block`, with no dashboard and no workers, took 4.6 s and left 8 processes with 709 MiB
resident. Most are Python helpers (agents, a log monitor, an autoscaler) that Skyfacet never uses.

## The decision

The supervisor runs Ray's two native programs itself (`node/engine.py`). The head is 138 MiB and
a raylet 25 MiB, and a raylet answers 0.7 to 1 s after both are started. The supervisor also knows
exactly which processes exist, and can tie each to its parent. The price is that their flags are not
a public interface: Ray is pinned, and `tests/coordinator` must pass before the pin moves. Ray's
`runtime_env`, state API and dashboard do not work, and nothing needs them.

An idle node with one core, measured over 20 s:

| process | resident MiB | with shared pages divided | % of a core |
|---|---|---|---|
| supervisor | 36 | 19 | 1.0 |
| API | 84 | 53 | 0.3 |
| raylet | 25 | 8 | 1.7 |
| gridder, facet worker (each) | 118 | 67 | 1.8 |
| head (leader only) | 138 | 124 | 3.6 |
| coordinator (leader only) | 124 | 73 | 8.8 |

25 such nodes took 5.3 GiB and 1.9 cores in all. On a busy 32-core machine, one node was ready,
workers included, in 3.4 to 4.6 s, and three in 5.1 s; stopping took 0.5 s. Starting is mostly five
Python processes importing their modules one after another: `up`, the supervisor, the raylet's
launcher, the coordinator, the workers.

## What failed

- A raylet with no agent commands aborts. It is given `sleep` for both.
- Prestarting workers looked like a way to overlap their imports with the coordinator's. But the
  raylet starts them only when the first driver connects, and makes that driver wait for them.
- A supervisor that imported NumPy with default settings had 35 threads and used 5 s of CPU in its
  first 18 s. With one BLAS thread it has 4.
- Ray swaps a loopback address for a public one unless `RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER=0`. With
  any other address it listens on every interface, and has no setting against that.

Unix socket paths may have 107 bytes, and a home folder may be longer. Sockets are therefore named
through `/proc/PID/fd/N`, the supervisor's handle on its scratch folder, which leaves nothing in `/tmp`.

## Inline replies against the object store

One actor calling another on a second raylet, over loopback, one call at a time, each returning a new
array. MB/s, two trials:

| reply | 256 KiB | 1 MiB | 4 MiB | 16 MiB | 64 MiB |
|---|---|---|---|---|---|
| through the object store (500 MB) | 22, 19 | 72, 65 | 170, 147 | 303, 285 | 311, 390 |
| inline | 70, 69 | 100, 118 | 169, 186 | 209, 247 | 122, 146 |
| inline, and malloc keeps freed blocks of up to 32 MiB | 76, 86 | 204, 222 | 295, 264 | 349, 324 | 184, 144 |

The guess that inline always wins was wrong: with malloc's defaults it loses from 16 MiB up. With
freed blocks kept, as the workers have it, inline wins up to 16 MiB, by three times at 1 MiB. It also
needs no shared memory outside the workers' caps. So everything up to 1 GiB goes inline, the object
store is 80 MiB, and messages are best kept between 1 and 16 MiB.
