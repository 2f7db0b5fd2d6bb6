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
