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

**Upgrades.** The index is first built by a leader of format 6. By then the format's key has been raised, and [every commit of the last release expects the old one](format-5.md), so none of its nodes can write an unmarked change.
Building can be interrupted anywhere, since it is the ordinary update applied to every record. Until it ends, quotas and deletions read all the records, as they used to. A backup holds the index with the records, as of one moment.

**The check.** `skyfacet scrub` compares the index with the records, and discards it if they differ. The simulation's judge counts each owner's usage from the records after every commit, and demands the same from the index. A planted commit with no mark is caught.

**Deletions** ask the index which runs might use a folder, and read those runs' records. That decides the answer to the user. But no object is deleted until the sweeper has confirmed it from all the runs' own records.
It lists their versions and reads those that have changed, once for any number of deletions. So the history is still read, but nobody waits for it, and it is not read at rest. If the index were wrong, the thing would vanish from the lists, and its objects would stay for as long as a run used them.

**The queue.** The coordinator polls the marks, and reads only the tickets that have changed. That alone was not enough, since every queued run had a task, a plan's header, and a part in each round of admission, which is quadratic.
Beyond 64 runs, each owner now has just two large and two small ones ready. A run that waits for something else, such as a larger node, is not counted, so it holds up none behind it. Runs that have started, lack a plan or follow an ingest always have a task.
Only the first 200 are told their place, because every status reads that list.

**Lists** are paged by the rows' keys. `GET /runs` and `GET /observations` still give everything, but are written as they are sent.

## What still grows

| what | with | cost |
|---|---|---|
| the account of the store's room | the queue | one scan of short rows, every 10 s in a process that is admitting work |
| `/metrics`, and `skyfacet runs` | the queue | they list all of it |
| submitting a regrouping, or a run that joins a regrouped copy to other data | the observations | one scan, for ids that earlier formats made |
| a node's return | the history | one scan of keys, by the sweeper |
| runs that wait for room or for a larger node | their number | each keeps a task |
