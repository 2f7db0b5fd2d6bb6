# A short check, and a shorter whole suite

**The problem.** The suite took 35 minutes on 32 cores, and had no tiers. It used 12 workers, and its longest tests could begin last.

**Options.**

| option | verdict |
|---|---|
| mark slow tests by hand | Marks go stale, and miss a quick test that needs a costly shared cluster. Not built. |
| more workers alone | With 22, nine tenths had ended after 8 minutes, and the last were still going after 18. |
| xdist's groups, longest first | A worker takes its next group before it begins its last tests, so two long ones can queue together. Not built. |
| a recorded list, dealt into the stretches that `worksteal` hands out | Chosen, since it needed no scheduler of our own. [A later one](suite-schedule.md) replaced it. |

`tests/slow.txt` lists each test that takes a second a case, or five in all, or needs a shared fixture that takes two. A test that is not listed is fast,
so a stale list costs only time.

**Measured,** once each, with other work on the machine.

| | cores | tests | time |
|---|---|---|---|
| `make check`, with mypy's cache warm | 8 | 3,309, and 2,000 simulated faults | 1 min 55 s |
| the tests of `make test`, with 20 workers | 32 | 5,017 | 14 min 16 s |

A fresh clone takes 4 minutes more, to install, compile and lint. Sharing servers, copying prepared disks and injecting timers were not tried.
