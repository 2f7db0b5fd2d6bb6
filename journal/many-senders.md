# One observation from many files and many senders

An archive holds a large observation as hundreds of files, on many machines. Ingest took one file, and
the service needed to be told at the start what the observation held, with its chunks numbered from 0.
A sender that sees only its own files knows neither.

## How senders agree

| design | why not, or what it costs |
|---|---|
| one machine surveys every file and hands out a manifest | it must see every file, and the 3e9 rows of the true run pass through one process |
| all senders declare, wait for each other, and work out the same numbering | nobody can start until everybody has. A batch system that runs 20 of 32 jobs at a time would wait for ever |
| each file is an observation, and runs take them all | a run's record lists its observations, and holds at most 256 |
| fixed, sparse ranges of indices for each sender | the chunk table, the planner and every ledger count on indices from 0 to n - 1 |
| **a log of declarations** | the numbers depend on who began first |

Only the last was built (`state/senders.py`). A declaration is one small key, committed on condition that its
place in the log is free, and it names an object that describes the sender's files. Nothing in the log ever changes.
The chunks' indices, the windows' numbers and the merged contents all follow from reading it in order, so each API process
keeps what it has read, and reads more only when a chunk lies beyond it.

The first idea was to update the observation's own record with each declaration. But every chunk's commit expects
that record's version, so each new sender would have failed the uploads of all the others.

A single sender uses the log too, so there is one path for files. An archive that numbers its own chunks need not use it.

Every merge goes through all that is known, so a hostile log of 1,024 entries takes minutes to read, and at first an API thread read it.
A process now merges one entry, or a few cheap ones, by itself. Anything more goes to a child process, 64 entries at a time, which is killed when
the client leaves. Each owner has one such child at most. Storing the merged result with each entry would have made reading quick, but the storage quadratic.

## Things that could have given a wrong answer quietly

- **The same file from two senders** would be counted twice, and every tally would agree. Each file has an
  identity, a digest of its size and of the time, uvw, antennas and frequencies of 64 rows. A second one is refused.
- **A sender that never ran.** Its chunks have no indices yet, so the others leave no gap. That is why the number of
  senders is given at the start, and why sealing counts them.
- **Shards that name different files** would each send a share of something else. They declare as one sender, so
  their fingerprints must be equal.
- **Stokes I and V** are separate observations with separate logs, and senders may reach them in different orders. A
  sender therefore asks the others for the window numbers that the first one gave it, and `--spw` means the same in all.

## Writing back

Chunks keep their own file's row numbers, and a file is a run of chunk indices. The identity finds that run again
after the file has been renamed, flagged or given a `MODEL_DATA`. So a machine fetches only the chunks of its own
files. Numbering rows throughout the observation would have worked too, but needed the same table and one more offset.

## Progress

Listing every chunk's index would be 600 MB for the true run, so senders now ask for runs of indices. A sender
counts its own chunks as they go, and asks about the others' every five seconds, or a hundred times as long as the last
answer took. Each sender weighs the same in the bar, because the size of one that has not begun is unknown, and
weighing by size would send the bar backwards whenever one began.

A simulation's shards used to take every n-th chunk. No page of the chunk table was then full until all had nearly
finished, so every row stayed in the catalog. They now take runs.

## On 32 machines

The machines' network is a tunnel on their own cores.
Each machine had 6 cores, a node, one of Ceph's OSDs, and its own Measurement Set of 8 dumps, with two correlations, in its page cache.
The observation was `karoo` with 64 antennas: 256 dumps in five minutes, 16,000 channels, 65,536 pixels and a w depth of 205.
That is 8.3e9 visibilities, or 66 GB. Each line is one run.

| senders | store | seconds | MB/s a node | bytes over the network for each visibility |
|---|---|---|---|---|
| 4 | three copies | 37.7 | 55 | 34 |
| 32 | three copies | 67.4 | 31 | 38 |

So 32 machines kept **56% of the rate a node, and the aim of 80% is missed**. [The cause was found later](#the-cause).

The same data then went into a 4+2 erasure code, and one machine lost its power a quarter of the way through. The other
senders finished in 50 to 80 s. Its own sender was run again, and resumed.

| then | seconds | error, by direct sums | counts |
|---|---|---|---|
| invert | 142, of which 70 after a restart that the journal explains | 4.0e-8 at 648 pixels of all 64 facets | exact |
| predict | 103 | 4.6e-8, from points in every facet | exact |

**Choosing the data.** The first choice was 175 antennas over four hours. Its plan had 11 w-planes, of which a facet worker could hold one,
and 1.3e6 core-seconds, nearly all spent changing planes. Fewer antennas do not make the towers cheaper; a shorter observation does.
With 64 antennas in five minutes there are two planes, and 1,800 core-seconds.

**The rate.** A sender first spread its requests over all nodes. It now keeps to its own node when every machine has a sender, and all these runs did so.

| senders | first copy of an upload | slowest sender, s | median, s | sent by a machine, GB |
|---|---|---|---|---|
| 4 | anywhere | 37.7 | 37.7 | 7.3 to 9.8 |
| 32 | anywhere | 67.4 | 61.5 | up to 13.6 |
| 32 | on the same machine | six were held up by a full disk | 52, of the other 26 | 5.4 to 7.5 |

The busiest machine sent 260 MB/s at 4 and 200 MB/s at 32, and processors were less than half busy. So we guessed that the machine with the
most primary copies set the pace, and had the API keep each first copy at home. That evened out the sending, and cut it by a third.
But the senders still took 41 to 61 s, so the guess was at best half right. What remains may be the machines that receive the most
second and third copies, or the network as a whole, or the catalog. Timing `benchmarks.store` alone at both sizes would tell, and was not done.

It also has a price. Disks of 14 GB had held the data with first copies anywhere, and now one filled at 94% of the ingest. The senders
waited, as they should. It was kept for the traffic that it saves.

**The passes.** The invert at first never passed 0%. Its exchange filled every link, and the coordinator's rule for slow links retired
a healthy machine every few seconds. The rule was switched off for the rest of the trial, the coordinator was restarted, and the run finished in 70 s.
The rule has since been changed, and has not been tried at this size again. Ceph's watcher also fenced one healthy OSD once, and now
waits far longer if the OSD's machine says that its link is busy.
In the predict, a facet worker peaked at 7,367 MiB where the plan said 6,228. That is the size of three facets, at 2,309 MiB each once loaded,
where the plan counted two: the leader had been spared its own ([that is mended](quick-failover.md)). Two facets also moved with no fault. The likely cause is the
rule that relieves a slow facet worker, but no log was kept. A worker that takes over facets may exceed the plan's figure, though never its cap.
The OSD of the machine that lost power kept its unsynced writes, so this tried the senders and the service, and not Ceph's durability.

## The cause

Later, 63 machines ingested 172 GB of `wedge` in 198 s, and towards the end the store took 150 MB/s in all while half of the senders
had yet to finish. We looked at every sender's stack at one moment. Of the 32 that were left, 12 were waiting for the answer about
the other senders' progress, and 4 for the same answer before sealing.

That answer lists every row of the chunk table that is still in the catalog. A page leaves the catalog only when it is full, and with many
senders nearly none is until the end. So its cost grows with the senders, and so does the number who ask. Worse, it was asked in the loop that
feeds the sending processes, which ran dry meanwhile. Our guesses about the network and the copies were wrong.

| change | why |
|---|---|
| a thread asks, and rests for 20 times the last answer's time for each sender | sending never waits, and all senders together take a twentieth of one server |
| a sender that has finished asks for the last chunk of each gap that it knows of, and lists all only if they are there | all but the last find a gap with one small request |
| a node with no cores is not expected to have a sender | one leader among 63 senders had made them all spread their requests, which adds a trip over the network |

The same ingest then took 111 s, with each machine sending 116 MB/s of the 141 that its network carried with nothing else running.
The first run also met a pool whose placement groups were still splitting, and [needless second attempts](large-runs.md#second-attempts-in-a-burst),
so not all of the gain is from these three changes. The comparison of 4 and 32 machines, from Measurement Sets, has not been repeated.
