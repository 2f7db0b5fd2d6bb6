# Pacing the coordinator

**The problem.** In a rehearsal with 16,000 gridders the coordinator's event loop stood still for 17 s, and retired healthy workers. Its supervisor kills it
after 15 s, and the next one does the same. Our simulation had hidden this, since there the coordinator's work takes no time.

An event loop runs all that is ready before it looks at a timer. A first round of units, the end of a pass, the news of a lost facet worker, and the replies that gather
under overload each make thousands of callbacks ready at once. A ping's reply needs three turns of the loop, so it seemed to take three such bursts.

| option | verdict |
|---|---|
| a thread for the heartbeat | It would beat while the loop hung, which is what it is there to show. Not built. |
| pings from a thread of their own | The fleet's state would need locks, and small runs would still wait out each burst. Not built. |
| yielding in the first round only | It leaves the other three kinds of burst. Not built. |
| one queue for all calls, replies and the handing out of units, of which a turn does 32, or 20 ms | Chosen. Pings bypass it. |

Each run and method has a lane, and lanes take turns. One worker's calls still leave in order, even if their caller is cancelled, since a call may free the memory that the next needs.
A call's deadline runs only from its sending to the arrival of its reply.

| | without pacing | with it |
|---|---|---|
| 2,000 stand-in gridders, at 4 ms a call: the longest gap between heartbeats | 8.3 s | under 2 |
| and healthy workers retired | 2 | 0 |
| a real cluster of 4 gridders, whose first round of 8 calls is made to take 24 s | killed at every start | completes in 33 s |

Our first version still failed that last row. It yielded once between turns, but an overdue timer's task needs two turns, and it sent both of a gridder's calls in one.
After a turn that has overrun, it now waits on a timer itself, which puts it behind the others.

With 16,000 gridders the longest gap in a quarter of a pass was 3 s, and no worker was retired. We did not trace that gap, and suspect the garbage collector.
**Pacing makes overload safe, and no smaller.** The coordinator is still saturated there, by one offer for each unit and facet.

## Small runs

A new pass's units were handed out before the next tick had lent it gridders, so they queued behind long units. Lending now comes first. Beside units of 40 s,
the slowest small run took 60 s without that, and under 10 with it. The queue was also read only every 4 s among 4,000 gridders, and every 16 s among 16,000. It is now read twice a second.

The rehearsal also showed the coordinator wholly busy for a minute at the end of a thinned pass, asking facet workers that were far behind for one unit at a time.
Those are now asked four times a second. That was not measured by itself.
