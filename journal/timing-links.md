# Timing links: who does it, and how much

## The problem

[Two aims were missed](slow-and-repeated-faults.md#every-trial). A link that fell to 100 Mbit/s added 15 s to an invert of stored data, and detection cost a pass with no fault about 5% on machines of 2 cores.
Both came from one design, in which each node exchanged 2 MiB with a peer every second, and reported the time itself.

- A slow node's own reads filled its link, so each of its four reports took 2 to 4 s to arrive. It was retired after 11.5 s.
- The exchanges moved 8 MB/s through every machine all the time.

## Options

| option | against |
|---|---|
| count the peers' exchanges against the node too | it saves 4 s and no traffic. One stalled process would spoil all four samples |
| judge by the time of pings | a busy processor delays them as much, and a fair queue lets them past a full link |
| time links only while gridders are idle | the three kinds of pass show that in different ways, and a predict reports it only when a unit ends |
| read the kernel's figures for each connection | they cannot be simulated, and tunnels hide the real link |
| **peers send a small probe, and examine the node only if that is slow** | a slow link that is nearly idle is not found. It then holds nothing up |

## The design

Each second a peer exchanges 256 KiB with the node, which is an eighth of the traffic. If that takes 0.1 s for two peers in turn, the node is examined:

1. It is asked how much its interfaces carry. At 40 MB/s or more it is busy, not slow, and nothing else is sent.
2. Meanwhile peers exchange 2 MiB with its different workers, one after another. Each peer times a third node at the same moment. One exchange under 0.15 s clears the node.
3. The fourth exchange waits for the node's report. That is the only message that must cross the slow link, and it travels during the first three.

The node is slow if its quickest exchange took five times as long as the quickest with a third node. That comparison replaces two older rules, about busy peers and about the median of all nodes.

Our first version made all four exchanges before waiting for the report. A machine that had only stalled for three seconds would then have woken, reported little traffic, and been retired.
Making three exchanges at once would save 1.2 s more, but one short stall would spoil them all, so we did not.

## Measured

On separate machines, a link that fell to 100 Mbit/s was found after about 5 s in three trials. In a fourth it took 9 s. There the limit was applied inside the machine, whose counters then also saw packets that were about to be dropped.
The traffic read 30 to 38 MB/s, close to the limit for a busy link.

In the passes of [65,536 pixels](losing-large-facets.md), where an earlier rule had retired a healthy node every few seconds, there was no false alarm in 20 minutes. Exchanges between healthy nodes took up to 0.34 s there,
so a slow link would be found only once the pass had stalled.

[The last measurements](last-recovery-trials.md) give what a slow link costs, and what detection costs.
