# Facet workers pull; gridders do not push

## The problem

Every unit must reach every facet, with bounded memory at both ends, and without a scheduled task
for each subgrid and facet. The starting design had gridders push contributions against byte
credits that receivers grant.

## Options

**Push against credits** was not built, so this choice rests on argument and not on a race. A credit
is state shared by two processes. When a sender dies with credit in hand, the receiver must take it
back after a timeout, and a sender that was only paused then spends it twice. With 4,000 gridders,
a credit of a few hundred megabytes cannot be divided in advance either, so each message would need
a request first, which is a pull with more steps. And a sender holds contributions, which for
facets padded by 3/2 are up to 2.25 times the size of the subgrid images they are cut from.

**Pull** keeps the credit inside one process, as a semaphore that a `finally` returns. The gridder
holds only images, and cuts contributions when asked. The price is an offer through the coordinator
for each unit and facet worker. Offers and their outcomes share one open call to each facet worker,
so they batch themselves when the coordinator is busy.

## What changed on the way

- **Nobody waits on a full outbox.** The first plan had the gridder block. That would hold its core
  against other runs, so the coordinator counts the bytes instead and hands out no unit without
  room. Back-pressure is then one comparison in a pure function.
- **`collect` does not wait for its own offers.** It queues them and returns whichever have ended.
  Otherwise one silent gridder would hold up the whole batch.
- **A late reply is followed by a ping.** A plain deadline would call a facet worker that is busy
  serving many gridders unreachable.

## Measurements

On a shared 32-core machine with a load average of 14 to 25, one run each.

The invert schedule alone, at 200,000 units, 64 facet workers and 4,000 gridders: 0.55 ms for a
unit with its 64 offers and deliveries, 5 ms for a tick (four a second), 15 ms to restore a facet,
0.5 s to start, 125 MB. Ray's cost for each call comes on top, and was not measured at that size.

On 4 cores, 9e7 visibilities at 2,048 pixels kept gridders busy for 94 to 95% of a pass, in both
directions. A run of 24,000 visibilities on a warm cluster took 0.2 to 0.45 s, seen from the client.

## Memory that would not go back

Facet workers peaked at 602 MiB against a plan of 394, and kept over 400 after the run. `mallopt`
had been asked for one arena, but Ray's threads had made theirs before our code ran, and each kept
its own peak. With `MALLOC_ARENA_MAX=1` in the environment the same runs peaked at 315 MiB and went
back to 133. Gridders went from a peak of 672 MiB to 426. The passes took 11.8 to 16.2 s before and
11.8 to 14.8 s after.

## The exchange alone is not yet measured

A pass with 64 facets and 1,024 subgrids at 8,192 pixels, over only 6e5 visibilities, was meant to
show it. It moved 42,304 contributions (4.0 GB) in 113 s on 4 cores, but its gridders were busy for
94% of that time, so it measured the towers' FFTs and says little about the exchange.
