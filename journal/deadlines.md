# Deadlines and repeats

**Problem.** Fixed deadlines took slow for dead, and the repeats added to the load. That stopped [an ingest](bugs/an-ingest-on-a-slow-link-never-ends.md), [a worker's replies](bugs/a-slow-uplink-cuts-off-callers.md),
[a submission](bugs/a-run-that-plans-slowly-cannot-be-submitted.md) and [uploads to S3](bugs/s3-had-a-second-client.md). Longer deadlines would only have moved the limit, and left dead machines unnoticed for longer.

**Rule.** A deadline counts the time without progress. A repeat keeps what was done, and backs off. An error that cannot pass is not repeated.
Progress is bytes that the peer has acknowledged, or processor time that the work has used. A live connection is not progress.

These are the deadlines of the client, the API, S3 and etcd. The coordinator's are [listed apart](responses-to-faults.md).

## The client

| wait | limit | what restarts it | then |
|---|---|---|---|
| to connect | 2 s | nothing | another node |
| for an answer | 3 s, or 10 s for long work, and more for many chunks or a large verification | any byte, or a report of progress | another node, with twice the time |
| for a transfer | 10 s, or 20 times the usual time | any byte either way | the same |
| before a second attempt at a transfer | 1.5 s and 4 times the usual time | moving bytes, unless a younger transfer has finished | both run, and the loser is ended |
| of one of many senders | 0.03 s more for each other sender, and 1.2 s more in all | | |
| for a place among an ingest's uploads | none | | |
| in all | 30 s, times 4 or 120 for long work and transfers. A first try's time at work is not counted | a refusal that says to queue, up to 20 times as long | the last error |
| between tries | up to 1 s after silence or a void fence. Otherwise Retry-After and up to 2 s, or 5 s in a queue | | it doubles, with jitter |
| at an error 500 | 8 tries | nothing | the error |
| at another server's refusal, or an upload that is cut off, while the node itself answers `/health` | 8 tries in a row, and 5 s | any other such request's success | the error, with its cause |

## The API

| wait | limit | what restarts it | then |
|---|---|---|---|
| for a body | 15 s | any byte | 408 |
| for a client to read | 15 to 30 s | any acknowledged byte | it is closed |
| between requests | 30 s | any byte | it is closed |
| for room in a budget | 1 s | nothing | 429, or a user who holds more makes way |
| for a turn at the senders' log | 5 s | nothing | 429 |
| for a plan | an hour | nothing, since it limits a user's share | a refusal |
| for a planning process to start | 30 s, which doubles | nothing | 503 |
| for another node's opinion of damage | 5 s, and 1 s for each MB | nothing | it counts as no opinion |
| for a worker's caller to read, in a full pool | 2 s | any acknowledged byte | it is closed |

## S3 and etcd

| wait | limit | what restarts it | then |
|---|---|---|---|
| to connect to S3 | 3 s | nothing | another gateway, for 10 s in all |
| for a download | 20 s, and 15 minutes in all | any byte | the same |
| for an upload or a part | 20 s, which doubles up to 15 minutes while the gateway still works | nothing | the same |
| at a part's 5xx or lost connection | 10 tries within that time, with back-off | | the other parts are kept |
| for an object of up to 64 MiB, on S3 or Ceph | 10 s and 1 s for each 4 MiB, or 80 times the usual time | nothing | 503 |
| for etcd to read a key | 1.5 s | any byte | another member, for 6 s in all |
| for a page of keys | 1.5 s, and then 5 s | any byte | the same |
| for a commit | 5 s | any byte | it is never repeated blindly |
| at a request that is too large for etcd | none | | a refusal |

## Where the rule is not kept

- **The libraries of S3 and Ceph show no progress of an upload.** Their deadlines follow what has lately been usual, so a sudden slowing costs tries. An upload that moves to another gateway begins again.
- **An upload to the API that is cut off begins again.** It is at most about 25 MB, unless one chunk is larger.
- **etcd says nothing until it has its answer.** A member that needs over 5 s for a commit counts as away.
- **A request that waits unread at an overloaded node shows no progress.** Only senders, who know their number, allow for that.
- **An HTTP proxy hides a plan's progress.**
- **S3's refusal of credentials is outwaited**, since they may be renewed meanwhile. The error names them.
