# The waiting at the end of a pass

**Problem.** On [64 machines](where-the-time-goes.md) the finishing of passes took 189 of 929 s. Half of the machines ended in 4 s, and the last in 10.
Every change below keeps the order of a commit: a tile is written, read back, and only then named.

| cause | change | gain by itself |
|---|---|---|
| The leader was spared, so 63 hosts had 64 facets. One of them had twice the FFTs, bytes and boxes of the rest | The leader takes a facet if there is just one for each node | 2 to 4 s of a rehearsed PSF, whose finishing halves. It is an estimate, and is lost again while any node is slow |
| The starved tenth held facets | [They get none](starved-hosts.md) | see there |
| They also hold OSDs, and a coded stripe needs six machines. With 6 starved of 64, nearly half of all stripes wait for one | Facet workers choose names whose placement groups avoid the slow nodes' machines | see below |
| The next step waited until expired tiles had been deleted | They are deleted beside it, if the store is remote and has their room to spare | On 24 real machines, a step that expires an image took 1.2 to 2.2 s beyond its own seconds, and now takes 0.3 to 0.6. Those were two runs, on other machines |

**A starved OSD.** One process wrote seven tiles of 16 MiB as a facet does, and read them back. Ceph had nine OSDs and a 4+2 code on one crowded machine, and one OSD was stopped and resumed in turn.
The two ways took turns, six times each.

| seconds | any group | avoiding it |
|---|---|---|
| none is slow | 0.74 to 0.80 | |
| one is 4 times as slow | 0.91 to 1.14 | 0.74 to 0.88 |
| 12 times | 1.72 to 2.40 | 0.69 to 0.99 |

The index's entries cannot be steered, and are small. Gridders ignore the hint, since a predict that kept off some disks would fill the others sooner than its grant says. A crowded disk counts for more than a slow one.

**What it costs.** With as many nodes as facets, losing the leader now also loses one facet's unsaved work, which the logs replay.
Only tiles are deleted late, because their keys are random. Another object's key may be made from its contents, so a late delete could remove what the next step has just written.

## Not done

- **Reading back in fewer requests.** A tile comes back in eight parts, one after another, which takes as long as writing it. But on 24 sound machines a host's threads waited only 1.4 s a step for both, three or more at a time. So it would gain about 0.2 s, and larger reads are the first to time out on a slow link.
- **Storing beside the next step.** The next step would then work on tiles that no commit names, and a fault would undo two steps. By the same profile it gains under a second a step where no machine is starved.
- Most of the finishing on those 24 machines was [a solve's sums](dealt-sums.md) on their way to two facets, and not images.
