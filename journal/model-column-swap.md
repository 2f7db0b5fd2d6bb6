# Writing MODEL_DATA so that a crash cannot pass for success

Predicted chunks are scattered rows of one band, a column is whole rows in order, and casacore has
no transactions.

**Order.** Writing each chunk in place would touch nearly every tile of its block once per chunk, so
I did not try it. Chunks are instead appended to one scratch file for each slab of 2^24 samples, and
each slab is assembled in memory and written once. This takes chunks in any order, however they were
cut, and checks all their coordinates before the table is touched. It exported 6.4e7 visibilities at
7.1 million a second (230 MB/s of column), fsync included; the largest part is `putcol`.

**Identity.** Comparing fingerprints would refuse a set that was reflagged since the ingest, and one
written from a simulation that was ingested directly. Comparing each chunk's rows, uvw and
frequencies refuses exactly the sets for which the prediction is wrong.

**Commit.** At first the column was filled in the set itself, under a temporary name, and renamed in
one flush. That had three weak steps: casacore deletes a column's files before it stops naming them,
rewrites a shared manager's file in place, and renames `table.dat` into place unsynced.

So casacore now opens the set only for reading. It writes to a draft in `skyfacet.partial`, which has a
copy of `table.dat` and symbolic links to the files of the existing columns. Hard links would change
those files' ctimes. The links of a column that is to go are replaced by empty files before casacore
removes it. The draft is synced, and opened once more as a test. Its new files are moved into the set,
where nothing names them yet, and one rename of `table.dat` commits. The old files
[stay](bugs/set-open-elsewhere.md), for any program that still has the set open.

`table.lock` caches the numbers of rows and columns, and casacore rejects a table that disagrees with
it. The cache is emptied just before the commit. Since an old `table.dat` may have a stale number of
rows, it is first replaced by an equal one that has the true number.

**Locks.** I first took a user lock with a few attempts. The first export then failed for want of
a lock: `selectrows` had silently released it. A permanent lock survives, and is refused at once
rather than waited for.

**Mixed shapes** cost casacore time for every `putcol`. For a million alternating rows, writing
took 13 s in pieces of 4,096 rows. I guessed that smaller pieces would help; 1,024 took 25 s.

**Small chunks** made an export slow: `cored` with 3 dumps, 4.8e7 visibilities in 1,300 chunks, took
14.0 and 13.9 s on a busy machine, and 17.3 s once its chunks were cut anew. A quarter went on reading each
chunk's scattered rows to check them, and a third on opening and appending to a scratch file for each
chunk and slab. Rows are now checked a slab at a time, and parts wait in memory until there is a
slab's worth: 8.1 and 7.7 s. The download alone takes 4.4 s of that, in one Python process. Eight
downloads at once instead of four were slower (11.9 and 10.7 s). Several processes were not tried.
