# Slow machines, and faults that keep coming

[The first measurements](quick-failover.md#measured) left three misses: a slow link, a slow disk, and gridders' logs that saved little.
Losing a worker every minute had not been tried. All the machines here are virtual. Their traffic passes through tunnels that use
their own cores, and their processors differ by up to a factor of two. Each figure is one trial unless it says otherwise.

## A worker lost every minute

Sixteen workers of 2 cores inverted 3.8e11 generated visibilities into 4,096 pixels. Three other machines led and held the store. Each
minute one worker lost power or was cut off, and came back 15 s later. The rate is the share of the pass that had reached every facet, over time,
against the same share's growth between faults.

| | minutes | rate kept |
|---|---|---|
| checkpoints every 150 to 300 s | 7 | **30%** |
| checkpoints by Young's formula | 6 | **87%** |

Each lost facet had cost about 45 s of the whole cluster's work. We weighed three remedies.

| option | against |
|---|---|
| a shorter interval for every pass | a large pass would pay for it even when nothing fails |
| rely on the gridders' logs | a lost node takes its own logs with it. With 16 nodes and 300 s between checkpoints, that alone is up to 19 s for each loss |
| **shorten the interval once faults recur** | the first two faults of a pass cost as much as before |

Young's formula gives the interval at which saving and redoing cost the least together: the square root of twice the time of a save times the time
between faults. Both are measured in the pass itself, and here it gave about 8 s. One fault is not counted. A facet at 65,536 pixels takes 20 s to save,
so saving all of them again because of a single loss would cost more than the loss did.

## Why the logs had saved nothing

We had blamed the limit of 2% of a gridder's time. **That guess was wrong.** The log keeps a tenth of the disk free, and took the disk's size to be its
total. These disks report 252 GB, of which 54 GB can be used and 23 GB were free, so nothing was ever logged. The size is now what is used plus what is free,
as the cache of chunks already had it. Both rows of the table above are from before this was found.

The wrong guess still led to a gain. Processor seconds to write 1 GB, on one of those machines:

| | |
|---|---|
| through the page cache, into fresh pages | 2.28 |
| the same again, into pages that had just been freed | 0.21 |
| **copied into one reused buffer, and written with `O_DIRECT`** | **0.06** |

The stream also used to stop while any facet was being restored or moved, because each gridder had to keep its results for that facet. A logged unit
is now freed at once, and the facet catches up from the logs.

## A slow link

We logged every timed exchange while a worker's link fell to 100 Mbit/s. The rule found the node after 6, 8 and 7 s, and the inverts lost 7.7, 6.0 and 14.3 s.
The last was struck at 85%, and gridded every unit again for lack of logs.

Up to 3 s of the delay is the slow node's own report, which waits in the same queue as its data. Counting its peers' exchanges against it would save about
that much. We did not, because four exchanges at one moment are all slow whenever the one process that answers them stalls, and that would raise false alarms.

**Uploads** were not covered at all. Senders take the nodes in turn, so all their threads soon wait for the slow one.

| option | against |
|---|---|
| a shorter timeout | when the store stalls for 5 s, every node times out, and each upload is sent several times |
| the coordinator tells senders which links are slow | it times links only during a pass, and cannot see a fault between a sender and one node |
| **send the upload to a second node too, and take the first answer** | one more copy of an upload is in flight |

The second attempt starts after four times the median of the last eight, and at least 1.5 s. The node that loses is avoided for 30 s. A frozen node is passed over in the same way,
and so is a slow one in a download. The simulation has no HTTP client, so it does not run this code. It does repeat requests while their first attempts go on, which is all that the service sees of it.

## A slow disk

A predict lost 18 s when one disk fell to 20 operations a second. The log showed that the probes had found that OSD within a second. But its machine
said that its link was busy, and a busy machine was given 30 slow probes. It went on saying so for 16 s.

A full link delays a probe of half a megabyte by tenths of a second. So one probe that takes 3 s now counts, however busy the link is. The next two slow disks
were fenced after 4 to 5 s. We considered a second probe with no write, to time the link alone, but expected it to wait behind the first, since an OSD answers such commands in turn.

## Two things that the tests found

- **A dead worker was taken for a broken connection.** A gridder can learn that a facet's worker has died before the coordinator does. Its complaint then had that worker's
  facets moved, or a healthy worker's if the dead one was a gridder. A test of kills failed once on its count of restored facets, and the run's statistics showed two moves too many. The
  coordinator now pings the accused worker before it believes a complaint.
- **Starting a coordinator had become twice as slow**, since the planner had come to import most of SciPy. A failover waits for that. SciPy's parts are now
  loaded at their first use, and the imports take 0.5 s of processor time instead of 1.3 s.

## Half an hour at full load

Five machines of 4 cores each ran a node and an OSD, and three ran etcd and a monitor too. Three clients ran 272 inverts, predicts and ingests without a pause. The load average was 10 to 18, and
the processors were busy for 69 to 79% of the time. Every answer was right. No worker was retired, no leader was replaced, and no OSD was fenced or marked down. Once, the rule for slow workers moved four facets, in a predict
that took 14.6 s where a later one took 10.6 s. This was before the change for slow disks.

## Two storage machines destroyed

Five OSDs held about 7 GB in three copies, under load. One machine was destroyed, and its copies were back after 58 s. Seven seconds later another was destroyed, which also held a member of etcd and
a monitor. A scrub then read every byte, and found all 15 observations, models and runs whole.

The disks were too small for that, so the store became full and refused writes. We deleted some observations, and the five nodes accepted chunks again 12 to 17 s later. In a second trial
(`python -m benchmarks.accepting --fill`) it took 11.6 s. Between 5 and 10 s of that is the wait before the sweep.
