# An independent review of the streams and of the new ways of writing

## The read-back's replacement loses acknowledged chunks

On Ceph 16.2.15, a debugging option held each request for three seconds inside its primary. Meanwhile one bit of the request was flipped in that process's memory, once.

| pool | read back | checked by the primary's checksum (8bc27c2c7) |
|---|---|---|
| the code 2+2, twice each | put again, and intact | **acknowledged, and then Ceph had no sound copy** |
| three copies, once each | timed out, and not acknowledged | the same |

So one fault on one machine lost data that had been confirmed as saved, where the read-back had mended it. The verdict was to revert, and every upload is read back again.
