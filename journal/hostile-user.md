# One user must not stop the others

## The problem

A review at `748e812` found that one ordinary user could stop everyone in five ways: a streamed
simulation that held every planning slot for hours, minor cycles that outlived `cancel` and held all eight
places for small runs, 2,000 idle connections, four uploads that declared 128 MB and sent nothing, and records
that no quota counted. They have one cause. Each limit protected the *process*, and none asked who was using it up.

The fixes are four rules, which [SECURITY.md](../SECURITY.md#limits) states with what they leave out.
The tests in `tests/service/test_hostile_user.py` and four in `test_sharing.py` were run before the fixes, and failed.
Two others, of the vast simulation and of endless minor cycles, were not, since they would have run for hours.

Looking for siblings found these as well:

- The HTTP parser collected a request's headers without limit, before any token was asked for.
- A JSON answer was buffered whole for a client that did not read it, and a JSON body of 8 MiB had no budget.
- One run's facets could hold all eight threads that a facet worker has for cleaning. At the call's deadline
  the worker would then have been killed, with other users' facets.
- A run that was refused for having too many parts left its plans in the store for ever.
- Listing the chunks of a streamed observation made a list of up to billions of numbers.
- Wrong tokens queued for the same four catalog threads as right ones.

## Stopping work

radler has no way to be interrupted, and the planner is many long NumPy calls.

| option | why not, or what it costs |
|---|---|
| Cap the iterations, or clean in slices | It changes what multiscale cleaning finds, and does nothing for planning. |
| Kill the facet worker or the API | It takes other users' work with it. |
| Fork the worker for each box | It has threads, and every page that another run then writes would be copied. |
| `multiprocessing`'s fork server | It imports the main module again in each child, and the API's daemonic forks may not use it. |
| **A small fork server of our own** (`killable.py`) | **Chosen.** Closing a socket kills the child, so a caller that crashes leaves nothing. |

Only the last was built; the others were ruled out by reading. A planning child is kept for the next request, with its
connections and cached tables. A cleaning child lives for one box. A submission plans in the child and stores in the parent,
so that a kill leaves nothing half written.

A plan is killed when its client disconnects, so that a client's retries on other nodes do not multiply it. The deadline is an
hour, because the plan for 400 TB takes up to 12 minutes. It is the user's share, and not the deadline, that protects the others.

A streamed simulation whose weights would take hours to add up is refused before any work. That check first counted
visibilities. The simulator then came to sum weights row by row, which cut the review's own command from hours to 5 s, so it now counts rows.

Cleaning children are outside the facet worker's memory cap. Their size follows from the box's, which the plan counts.

## Sharing a budget

A fixed fortieth for each user would slow a lone ingest. A plain cap of half is filled by two users. We use the dynamic
threshold of network switches: a user may hold no more than is still free. With the total doubled, a lone user has exactly what they had before.
The price is that many users together can hold up to twice the memory for transfers: 1.5 GiB on a node in place of 0.75.
Places for active runs follow the same rule, so one owner now has four active runs of each kind in place of eight.

Connections cannot be charged before a token is seen, so a full table closes the oldest connections of whoever has most.
A deadline for the first request would not do: an attacker simply reconnects.

No estimate can tell that cleaning will be endless. So a run is small by its plan for two minutes only, and a round of minor cycles that is asked to
make way is thrown away after 30 s. That grace doubles each time, or a run with long rounds might never finish one.

## Measurements

At `383cfd8`, on 8 cores of a shared machine. `python -m benchmarks.hostile --nodes 2 --cores-per-node 2` confines the cluster
to 4 of them. Medians and ranges of seven repeats, each on new data, with every image checked:

| | alone | under all the attacks | aim |
|---|---|---|---|
| a tiny `skyfacet invert -o`, as a whole command | 0.89 s (0.78 to 0.96) | 1.40 s (1.25 to 1.57) | under 5 s |
| ingesting its data | 0.08 s (0.07 to 0.11) | 0.22 s (0.11 to 0.41) | goes on |
| cancelling eight endless runs, until their processes are gone | | 0.74 s, once | under 5 s |

A second run, after the simulator's rewrite and with those cores busy with other work too, gave 1.03 s alone, 1.73 s (1.30 to 2.47)
under attack, and 0.45 s to cancel.

What it costs, on the same cores, which other work sometimes shared:

| | before | after |
|---|---|---|
| ingest of a Measurement Set of 0.76 GB, MB/s | 226, 212 | 201, 218 |
| the same, in turns on a machine that ran nothing else | 153, 249, 214, 210 | 245, 247, 197, 187 |
| a tiny invert; a tiny predict, s | 0.93; 1.07 | 0.77; 0.87 |
| cleaning 2,048 pixels in four major cycles, s | 4.5, 4.0, 3.8 | 5.1, 4.0, 4.6 |

Cleaning may be a tenth slower on small data, since each box is copied to a child. The other differences are within the noise,
which for ingest is too wide to show a change of a tenth.
A chunk from a user with no quota still costs one read of the catalog, because each API process remembers who owns an open observation.

## What is left

The planner does not know what generating a streamed chunk costs. With 1,000 sources it is 480 ns a visibility in place of 12,
so such a run's units are several times longer than planned. They can still be cancelled between two chunks.
