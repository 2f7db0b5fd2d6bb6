# Making a generated table once

**Problem.** On [64 machines](where-the-time-goes.md), accepting and planning a run took 98 s, while 512 cores idled. Its data were generated, and stored ones of that size took 9 s.
A profile showed 108 sorts of 14 dumps. Planning goes through the table of chunks six times, after the API has once, and each page of a generated table sorts two million rows.

## What was done

- A source keeps the first 256 MiB of pages that it makes, which is 160 such dumps. The latest would be no use, since the table is read from end to end.
- It makes four pages at a time, in 130 MB each. A page's sort also gives the count of its chunks, and its coordinates are made once and not twice.
- Footprints come from those pages, as they do for stored data.

The figures are for `karoo` with size=16384, channels=4000 and dumps=14, planned for 64 nodes, on four cores of a crowded machine. Every document of the run has the same checksum as before.

| | accepting, CPU s | planning, CPU s | both, s of wall |
|---|---|---|---|
| before | 15.1 | 51.1 | 51.1 |
| after | 10.3 | 14.1 | 13.3 |
| stored data | 4.9 | 7.6 | 7.9 |

Here one process both accepted and planned, so it made the table once. In a service the API and a worker each make it, which adds about 2 s.

## On the gridders

We believed that every gridder still sorted each dump in each pass, to count its chunks. It does so once, in 1.6 s, for up to 128 dumps. It now keeps the counts of any number.
What each pass did repeat was the design of the array, whose search took 0.43 s of the 0.7 before a gridder's first chunk. Its twelve measurements are now kept.

## Not done

- **Storing the table when the observation is registered** would only move those seconds out of the run, and would take ten minutes for the true size.
- **Sending gridders the counts** would save their 1.6 s once, for a new document that only generated data have.
