# Slow machines, and faults that keep coming

[The first measurements](quick-failover.md#measured) left three misses: a slow link, a slow disk, and gridders' logs that saved little.
Losing a worker every minute had not been tried. All the machines here are virtual. Their traffic passes through tunnels that use
their own cores, and their processors differ by up to a factor of two. Each figure is one trial unless it says otherwise.
Most have since been [measured again](last-recovery-trials.md), after changes to [the timing of links](timing-links.md) and to [nodes that come back](returning-nodes.md).

## A worker lost every minute

Sixteen workers of 2 cores inverted 3.8e11 generated visibilities into 4,096 pixels. Three other machines led and held the store. Each
minute one worker lost power or was cut off, and came back 15 s later. The rate is the share of the pass that had reached every facet, over time,
against the same share's growth between faults.

| | minutes | rate kept |
|---|---|---|
| checkpoints every 150 to 300 s | 7 | **30%** |
| checkpoints by Young's formula | 6 | **87%** |
| the same with the gridders' logs working, on other machines and half the data | 10 | **92%** |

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
as the cache of chunks already had it. The first two rows of the table above are from before this was found. In the third, 962 units came from logs and 58 were gridded again.
That run completed with exact counts, but its image was compared with nothing. The rate between faults includes the extra checkpoints, so these shares are a little generous.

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

## Every trial

Seconds added by a fault at 15%, 50% and 85% of the job, at fc23c7d. Each job had a site of its own: four OSDs, three of them with etcd and a monitor, and five nodes of 4 cores.
Two nodes could lead. Ceph's memory of earlier fences was cleared between trials. Every answer was right.

| fault | invert, 10.8 s | predict, 8.0 s | ingest, 19.8 s |
|---|---|---|---|
| the machine that leads everything is silent | 5.3, 7.6, 7.2 | 2.8, 6.7, 10.5 | 8.5, 6.2, 4.9 |
| the leader is frozen | 11.3 (cold), 4.9, 8.2 | 6.5 (cold), 14.5 (cold), 11.7 | -1.7, -2.5, 8.1 |
| a disk is slow | 9.0, 4.9, 6.8 | 3.1, 5.3, 8.6 | -0.5, -0.2, 4.9 |
| a worker is silent | 1.8, 2.0, 8.6 | 3.6, 2.0, 9.9 | -1.4, -3.7, 7.0 |
| a link is slow | 15.0, 19.9, 14.5 | 4.7, 7.1, 10.4 | -1.3, -1.1, 7.3 |
| a storage machine is silent | 5.4, none, 3.6 | 4.8, 6.7, 13.2 | -1.5, 0.1, 2.7 |

"None" could not start in time. "Cold" means that no facet was adopted. The leader was frozen 13 s after its only possible successor had come back, and in the one log that we read that node was not yet a standby.
On the earlier sites, full disks added 3.5, 0.6 and 0.4 s to an invert, 1.0, 2.0 and 1.7 s to a predict, and 1.6, 0.3 and 0.9 s to an ingest. A clock that was set back added 2.3, 1.4 and 2.3 s; 0.6, 0.7 and 1.2 s; and 0.1, -0.1 and -0.5 s.

**A slow link still misses its aim in an invert of stored data.** The fault was lifted after 21 s, so the worst trial may understate it. We guessed that busy peers were excusing the slow node, and patched that for the third trial.
It made no clear difference, and was not kept. That trial's log showed the real cause. The node's own reads fill its link, so each of its four reports took 2 to 4 s to arrive, and it was retired after 11.5 s. Its peers had by then timed nine slow
exchanges with it. Two of its own reports and two of its peers' would have found it 4 s sooner. That is the next thing to try, with another half hour at full load.

**Detection costs too much on small machines.** In the last three minutes of the run on 16 machines of 2 cores, we turned the timing of links, the quick pings, Ceph's probes and the gridders' logs off and on every 20 s. Against the mean of its neighbours, each quiet
spell was faster by -1%, 9%, 6% and 7%. We did not separate the four. Timing links moves 8 MB/s through each machine whatever its size, so it is the first suspect.

## A campaign of 100 faults, which was not judged in full

At fc23c7d, four nodes and five storage machines ran the audit's users for 14 minutes, with no operator.

| faults | |
|---|---|
| power cuts, some of all the nodes or of all the members of etcd | 23 |
| partitions, one of them one-way | 12 |
| kills; pauses | 15; 22 |
| clocks stepped by an hour | 10 |
| nodes' folders emptied; storage disks emptied; storage machines destroyed | 11; 2; 1 |
| slow or lossy links, and a slow disk | 4 |

**This is not a pass.** Two mistakes of ours spoilt its end. [A later campaign](audit.md#the-final-campaign-on-separate-machines) was judged in full, and had no violation.

- The other set of users did not trust the site's certificate, and so did nothing. That is mended.
- We allowed 150 s for the last reading of everything, and not the usual 300. It was still going, with chunks being read, when that time ran out. The judge counts that as a violation, and then stopped on a record that was missing.

We kept the record and a fifteenth of the results, and ran the judge again, skipping whatever it lacked. It found nothing else wrong in 48,348 requests. All 119 runs ended as they should, 3,138 chunks read back, 469 counts were exact, and progress was backed by the store
each of 2,519 times. The 42 results that it could compare were within 1.7e-7. But 162 accepted chunks of its first users had not been read back, nor had all those of its senders, and most images were not compared.

The audit's judge also knew nothing of spectra, chains of gains or outliers when those became the defaults, and so found residuals wrong by 1e-3. With the former settings the same seed had no violation. The judge has since been given formulae for them.
