# The schedule of a large array

**The problem.** A recorded run of 2,000 antennas, under the true run's limit on reads, made three passes over all the data that also solved, four densities, and three PSFs of all the data.
Without a limit, 600 antennas made five such passes, and then a sixth only to change the weights. Listing each step with its statistics showed why:

- A density was made again for every new table of gains that had any flag, although it was always the same dead antenna.
- The last pass solved for gains that nothing applied.
- A residual at the noise was cleaned and imaged again, for a peak of 10 sigmas that the restored image holds in any case.

**The roofline** is two reads. One shows what the thinned data missed, and the other gives the residual of the model that has it. They need one PSF, and a second density if the gains flag anything.

## What was chosen

1. A refinement gives a checksum of its flags, `flag_digest`. A density serves all gains that have the same one.
2. A large array gets its final weights before its first pass over all the data, as a run under a limit already did.
3. Once a round finds all the data within 10% of the thermal noise, has cleaned to its automatic mask's level, and the gains are still, the next pass only images. The run then ends, unless a peak is over three times the highest that noise has.
4. The last read that a limit allows never solves, and an image of the thinned data gets no PSF of its own for a change of under 1% in weight.

The second and third hold above 512 antennas. No array of 65 to 512 was tried, and [small ones go on finding diffuse flux](diffuse-flux.md) after their residual is at the noise.

## Always two reads

This was the plan, and it had met every aim on two seeds. It was tried on three new ones, of `dishes` with a bandwidth of 0.32, by forcing the count. Each cell has the error over the noise, and the errors of the faint and the diffuse flux.

| seed | array | two reads | three | the rule above |
|---|---|---|---|---|
| 7002 | 600 antennas, Briggs 0 | 1.07, +5.8%, **-10.7%** | 1.04, -0.7%, +0.4% | four: 1.03, -3.0%, +0.8% |
| 7003 | 600, natural | 1.02, -4.9%, 0.0% | 1.01, -4.7%, -0.1% | three: the same |
| 7004 | 1,200, Briggs 0, 4.3 reads | 1.03, **+14.5%, -9.8%** | 1.02, -2.8%, -0.6% | three: the same |

So two of the three missed an aim, and the data must decide. In those runs the first residual of all the data still had a peak of 70 to 280 sigmas, and one round could not reach the faint sources under it.
Why the thinned model leaves so much was not traced. A sample of so small an observation has few groups of rows, and so holes in the uv plane, which may be the cause.

## What each change gained

The recorded run now has two passes over all the data, of which one solves, with one PSF and two densities. Its error is 1.01 times the noise, as before, and its diffuse flux is 0.1% too high where it was 1.9% too low.

Seed 7005 was new, with 600 antennas, 128 channels, 3 dumps, 512 pixels, Briggs 0 and no limit. It ran in one process, with the changes turned off in turn, and a step that two runs share was timed once.
Each is a single run on a busy machine, where one pass took from 32 to 49 s. All meet every aim, with the same error of 1.01.

| | reads | CPU seconds |
|---|---|---|
| before | 5.32 | 251 |
| with the checksum | 5.32 | 251 |
| and the final weights first | 4.32 | 213 |
| and no solve in the last pass | 4.32 | 211 |
| `111f88ec`, on another core at the same time | 5.32 | 219 |

So the checksum gains nothing by itself without a limit, but the early weights need it. Ending at the noise saved a read in the recorded run, and only the last solve on seeds 7002, 7003 and 7005, which took 5, 10 and 2 s.
**The aim was a quarter of `111f88ec`'s time, and the schedule alone gives nothing like it.** The passes' own arithmetic must give the rest. The larger case of 512 channels and 1,024 pixels was not run.

## What is left

- Flags that differ in one gain still cost a density and a PSF. Real data with millions of gains will probably differ so, and then have two PSFs. Keeping the earlier flags would save one, but would ignore an antenna that only all the data show to be bad.
- The thinned passes are as many as before: nine in the recorded run, and one PSF.
- Without a limit, the dirty image of all the data and its PSF take a seventh of the run. They are a promised product.

## Thinning and the limit on reads, in detail

Cycles 1 to 3 read one block of channels in k, and another block for each group of rows. k is the number of
[ingest's sub-bands](../docs/planning.md#how-ingest-cuts-chunks), times one for every 32 antennas. It lies between 3 and 64, and leaves 8 visibilities for each pixel.
Up to 64 antennas with up to 12 dumps are thinned only by 3, unless you give `--max-reads`. If that limit is tight, k rises until 14 thinned passes fit, as far as the sub-bands and antennas allow.

With over 512 antennas, cycle 4 stops solving once a round finds all the data within 10% of the thermal noise, has cleaned to 5 sigma, and the gains are still.
One more read then subtracts the model. Such runs [read everything two to four times](schedule.md) after thinning.

**There is no limit on reads unless you give `--max-reads`.** A run keeps that limit, which can cost it quality. Passes over the weights alone do not count.
The limit must allow three reads of all the data and 13 passes over the sample, and is otherwise refused with the least that would do. Data that cannot be thinned take no limit.
Cycle 2 is left out if it would cost a whole read, and the last solves leave the sky where it is, since the model could not follow.
If the limit cuts cleaning alone short, the gains must beat what its remaining rounds might have reached.

Under a limit, or above 1e11 visibilities, the gains are judged on the thinned data. The only dirty image is `thin-dirty` if the limit is under
7 reads, or if there is none and so much data have 2,048 channels or more. `plan --selfcal` gives the memory, reads and time, also for another cluster or a longer observation:
