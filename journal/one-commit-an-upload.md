# One commit for an upload

At 20 GB/s the true run is about 1,200 uploads a second, each of three chunks. A GB here is 1.25e8 visibilities.
An upload made six calls to etcd: the observation's record, its rows, the store's mark, a read to find a live member, the commit, and a look at whether its page was full.
Only the commit is needed, since it already expected all that the first two reads showed. So the roofline is one call.

## Measured

`benchmarks.upload_calls` makes 3,200 uploads to three real etcd 3.4 members with TLS. Old and new ran in turn, on four shared cores of a machine whose load average was about 70.
The first pair had two senders, which each filled a page. The others had sixteen, which left 9,600 rows open.

| | before | after |
|---|---|---|
| reads for an upload | 5.03, 5.00, 5.00 | 1.02, 1.02, 1.02 |
| commits for an upload, with full pages | 1.026 | 1.001 |
| CPU of all three members, ms an upload | 11.3, 10.9, 13.2 | 5.7, 4.9, 4.8 |
| the caller's CPU, ms an upload | 9.7, 12.2, 14.4 | 5.2, 6.1, 5.6 |
| etcd's log, bytes an upload | 275 to 279 | 0 |
| counting a quota over 9,600 open rows, etcd's CPU seconds | 0.34, 0.35 | 0.02, 0.01 |
| sealing a million chunks, CPU seconds (`benchmarks.sealing`) | 3.15, 3.79, 2.48 | 0.62, 0.70, 0.54 |

By calculation, 20 GB/s then takes about 2 cores of each member, where it took 4 to 5. The changes were not timed one by one, but each is a count of calls.

| change | gain |
|---|---|
| A process whose last upload was all new chunks stores the next without reading, and reads only if the commit fails | two reads |
| That commit is tentative: no read looks for a live member first, since the process makes good a failure itself | one read |
| Only an upload that holds one of a page's 16 probed rows looks for full pages, its own and both neighbours | 0.99 reads |
| A commit can delete a prefix, so one commit both names a full page and clears its rows | 41 commits a page |
| Meters: each commit also writes the running total of a key that no other commit is using | a quota reads a key for each meter, not for each row |
| No `Accept` header, which etcd's gateway passed on, and for which etcd logged a warning | the log |
| The seal makes one key for each run of chunks in an object, not a whole `StoredChunk`, and sorts no digests | four fifths of its CPU |

The price is that the first repeat after new chunks may be stored in vain, and is then deleted. If the process dies between the two, the object is left over, as after any lost race.

## Not reached

- **20 commits a GB.** It is one for each request, which is about 61 a GB with our client's 2^21 samples, and 16 for a sender of 64 MB requests.
  Our client's requests were not enlarged. One of 64 MB would take the whole of a user's share of an API process on a node that has four, and the trials on [full links](full-links.md) were made at today's size.
  Sharing a commit between uploads was not built: at tens of uploads a second in a process, each would wait about as long as it now takes.
- **The read of the store's mark** stays. The commit could expect the mark's version instead, but the mark changes every 5 s, and each change would fail a commit in every process.
  A store that is a folder still [makes a mark](bad-records-and-wrong-stores.md) after its writes, which costs further calls.
- **A seal of 7.3e7 chunks in 10 s.** The figures above scale to about 50 s, without the store's own time to list 2.4e7 objects and read 18,000 pages. Only dropping the check for lost chunks would stop it from growing with the data.
- **Fewer passes over the bytes.** Accepting `karoo`'s chunks into a folder took 2.7 CPU seconds a GB in one profile: 0.8 for six passes of checksums, 0.5 to write, 0.5 to read back twice, and 0.6 to check and summarise.
  A pass of checksums is thus 5% of that, and each guards another step, so none was removed.
