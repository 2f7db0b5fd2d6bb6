# A site that is as quick in its second year as on its first day

## The problem

Forty users make thousands of runs in a few months. At 513317c5, with 5,000 finished runs in etcd, their small runs took 28 to 65 s in place of 1, deleting an observation took 34 s, and an API grew to 2 GB.
A quota was counted from every record, a deletion read every step of every run, and the coordinator read the whole queue twenty times a second. So the queue could hold only 200.

## The options

| design | why not, or why |
|---|---|
| Each commit updates its owner's totals by compare-and-swap | It adds a read to every commit of a run, and makes one owner's runs conflict with each other and with the APIs. A busy coordinator, whose window is longest, would lose most often. Not built. |
| Each process mirrors the records, by etcd's watches | There are up to 2,000 API processes, and each would read the whole history as it starts. SQLite has no watches. Not built. |
| Each process follows a short log of changes | A process that is seldom asked is always beyond the log's end, and among 500 nodes most are. Not built. |
| **Each commit leaves a mark, and the leader folds the marks into an index** | A commit gains one empty key, which it need not read. Chosen. |

## How it works

`state/changes.py` adds a mark to any commit that touches a run, an observation or a model. The classes that write those records wrap their catalog in it, so no call site can forget.
A **summary** is what one thing adds to its owner's totals, and its rows in the lists. The leader replaces the summary, changes the totals and rows, and removes the mark, all in one commit.
It waits until a record has been still for half a second, so the marks of busy runs simply stay.

A reader lists the marks, sums up those few things from their own records, and takes the rest from the index. **So the index is never stale, and a slow or lost leader costs only time.**
With no index at all, every record counts as marked. That one rule serves a new home, a catalog of an earlier format, and a repair.

**Upgrades.** The index is first built by a leader of format 6. By then the format's key has been raised, and [every commit of the last release's API expects the old one](format-5.md), so no command can write an unmarked change. [A woken sweeper still can](review-of-the-index-and-uploads.md#what-was-found).
Building can be interrupted anywhere, since it is the ordinary update applied to every record. Until it ends, quotas and deletions read all the records, as they used to. A backup holds the index with the records, as of one moment.

**The check.** `skyfacet scrub` compares the index with the records, and discards it if they differ. The simulation's judge counts each owner's usage from the records after every commit, and demands the same from the index. A planted commit with no mark is caught.

**Deletions** ask the index which runs might use a folder, and read those runs' records. That decides the answer to the user. But no object is deleted until the sweeper has confirmed it from the runs' own records: the queue's, or for an observation all of them.
It lists their versions and reads those that have changed, once for any number of deletions. So the history is still read, but nobody waits for it, and it is not read at rest. If the index were wrong, the thing would vanish from the lists, and its objects would stay for as long as a run used them.

**The queue.** The coordinator polls the marks, and reads only the tickets that have changed. That alone was not enough, since every queued run had a task, a plan's header, and a part in each round of admission, which is quadratic.
Beyond 64 runs, each owner now has just two large and two small ones ready. A run that waits for something else, such as a larger node, is not counted, so it holds up none behind it. Runs that have started, lack a plan or follow an ingest always have a task.
Only the first 200 are told their place, because every status reads that list.

**Lists** are paged by the rows' keys. `GET /runs` and `GET /observations` still give everything, but are written as they are sent.

## Measured

    python -m benchmarks.history --seconds 12 --repeats 11

Three nodes and three members of etcd shared four cores of a busy machine, with the store in a folder. This is one run, and each figure is a median of 11. The new site has one page of each list.

| | a new site | with 50,000 runs, 10,000 observations and 2,000 paused | ratio |
|---|---|---|---|
| submitting with a quota, s | 0.21 | 0.28 | 1.35 |
| a small run, s | 0.42 | 0.67 | 1.60 |
| a page of 50 runs, s | 0.060 | 0.088 | 1.48 |
| a page of 50 observations, s | 0.032 | 0.043 | 1.33 |
| deleting a run, s | 0.076 | 0.101 | 1.33 |
| deleting an observation, s | 0.064 | 0.084 | 1.31 |
| cores at rest: APIs, coordinator and etcd | 0.36 | 0.39 | 1.10 |
| an API's peak, MiB | 129 | 132 | |
| the coordinator's; an etcd member's | 222; 72 | 454; 2,502 | |

The aim was 1.5, which the small run missed. The likely cause is the sweeper's first reading of every record, which the trial's own deletions set off in the coordinator's process. That was not isolated.
Deleting a run or a model has since stopped causing that reading. The figures for 513317c5 above are from an earlier script, with a tenth of this history and more long runs. This benchmark has no figures for it.

Building the index took 96 s. Once the 2,000 were resumed, 6.6 ended each second, at 0.12 CPU s of the coordinator's each, and a newcomer's small run took 3.1 s. The sweep was then 105 runs behind, so it now takes four at once, which has not been timed.

**What went wrong.** A record of a plain invert takes 8 KB, so a user's 100 MiB of the catalog hold at most 12,000 runs, and the history had to be shared evenly.
The first version of the benchmark left 60,000 marks at once. Listing those twenty times a second kept an etcd member busy. Real marks come no faster than runs do, and an upgrade leaves none.
A resumed run that waits was at first shown as `queued`. The audit caught that, since no state may go back. It stays `running` in JSON, and `waiting` gives the reason.

## What still grows

| what | with | cost |
|---|---|---|
| the account of the store's room | the queue | one scan of short rows, every 10 s in a process that is admitting work |
| `/metrics`, and `skyfacet runs` | the queue | they list all of it |
| submitting a regrouping, or a run that joins a regrouped copy to other data | the observations | one scan, for ids that earlier formats made |
| a node's return | the history | one scan of keys, by the sweeper |
| runs that wait for room or for a larger node | their number | each keeps a task |
