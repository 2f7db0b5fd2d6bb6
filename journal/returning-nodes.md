# A node that has just come back

## The problem

A frozen leader added 11.7 s to a predict, and in half of the passes its successor had to restart every worker. In those trials only two nodes could lead, and the second had come back from a partition 13 s before.

We took the failover itself to be slow, and timed it. It was not. With three nodes that could lead, a frozen leader added 4.2, 6.4 and 8.1 s to a predict, and every facet was adopted.

| part of a failover | seconds |
|---|---|
| the lease runs out | 3.0 to 3.6 |
| the coordinator starts Python and imports its libraries | 1.7, and more under load |
| it greets the workers and reads the plan | 0.8 |

The fault lay in how long a node took to be useful again. The logs showed two causes.

**It was chosen as a standby too late.** The leader chose only among nodes that had joined Ray and could reach the store, so one that had come back started Redis after 7.5 s. Copying the head's state needs neither.
Such a node now fills a spare place at once, and never displaces one that is ready. Its Redis then started after 1.6 s. With only two leaders, and the same order of faults, a frozen leader added 5.9 and 7.5 s, and nothing was restarted.

**Its session with Ceph stayed silent.** TCP doubles its wait after each lost packet. After a partition of 32 s, one node's supervisor could not reach the store for 19 s more, although it had reached the catalog again within 3 s.
The coordinator then retired its new workers, as those of a node that alone cannot reach the store.

| option | against |
|---|---|
| Ceph's own timeout for idle connections | we expect it to reopen every idle connection every few seconds, and to send slow writes again when the store is overloaded |
| the kernel's limits on retransmission | they are for the whole machine, and the library gives no access to its sockets |
| a new session after 5 s of silence | every process would connect afresh whenever one OSD fails |
| **a new session once a request times out, with no answer to any other meanwhile** | a partition of under 20 s can still leave the node without the store for up to 12 s more |

## Not done

A standby could keep a coordinator waiting with its libraries loaded, which would save about 2 s of every failover. It would cost each standby a process, and the supervisor a second way to start one. The aim is met without it.

Each new leader also makes the other standby drop its copy, until a coordinator has run on the new head. A second leader that is lost within those 3 s therefore means a cold start. That is [on purpose](quick-failover.md#decisions).
