# The API under load

**Problem.** Each node must take 200 MB/s of chunks, in bounded memory, and still answer status
calls. FastAPI's defaults do neither: a body is read whole before the route sees it, and all blocking
routes share one pool of 40 threads, so 40 slow uploads would stop every status call.

**Design.** Uploads, downloads, planning and verifying each have a `Budget` with threads of its own.
A body is read only once it has room. A request waits up to a second for room before it gets 429,
because HTTP/1.1 clients send the whole body before they read a refusal: refusing at once would cost
as much network as accepting. Responses go out in 1 MiB pieces, since the server would otherwise
buffer a whole tile for a reader that has stopped, outside any budget.

**Measured.** One API process, directory store with fsync, SQLite; 240 chunks of 8.5 MB from three
client processes over loopback, while another asks for an observation's record every 10 ms. A shared
32-core machine, busy with other work. The first two rows alternated.

| event loop, parser | senders | MB/s | API CPU s/GB | status call: median, worst (ms) | peak RSS (MiB) |
|---|---|---|---|---|---|
| asyncio, h11 | 9 | 206, 228, 247 | 6.9 to 8.7 | 36 to 42, 122 | 196 |
| uvloop, httptools | 9 | 291, 287, 305 | 5.6 to 6.3 | 38 to 52, 121 | 200 |
| uvloop, httptools | 120 | 270, 270 | 6.2 to 6.6 | 6 and 144, 350 | 404 |

uvloop and httptools give about 30% more, so they are dependencies. With 120 senders, who offer 1 GB
at once, memory stops at the idle process plus the 256 MiB budget.

I expected the event loop to be the cost. In a profile, about half of the samples were in the
store's write of the file, a seventh in the event loop, and under a tenth each in checksums and in
checking values. A body is hashed for the wire and again for the store; that was not worth merging.

**Status needs only the catalog.** It first read a complete run's off-grid count from the manifest,
so a slow store could have held every status thread. The count is now copied into the run's record.

**Start-up.** A tiny `invert -o` from the command line took 2.2 s, of which the run was 0.25 s.
Importing astropy's WCS, which writing FITS does not need, took 0.43 s, and the interpreter took
0.38 s to exit. Without the import, and with `gc.freeze()` before exit, it takes 1.2 to 1.8 s on the
busy machine, and 1.0 to 1.3 s with no file to write. A `predict` from FITS, which does need WCS,
takes 1.8 to 2.4 s.

**A wrong turn.** `defer_build` on the pydantic models, meant to speed the command's start, made
FastAPI warn on standard error about each request body, which would have spoilt the one-sentence
errors of a command that serves the API to itself. It was removed.
