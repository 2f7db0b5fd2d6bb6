# The last profiles of one machine, and what was left alone

After [packing for a disk](packing-for-a-disk.md), four aims of speed were still missed. Each was profiled through the service. None of the
remedies that we found was worth its code, so this entry says where the time goes, for whoever tries next.

## The main job on 32 cores

`standin` was inverted on a quiet machine with AVX2 (Zen 3) in 9.9 s, which is 317 core-seconds. The same machine then ran the transform alone.

| core-seconds | through the service | the transform alone |
|---|---|---|
| spreading rays' steps over planes | 65 | 64 |
| planes to columns | 34 | 35 |
| rows to rays | 30 | 29 |
| the towers' FFTs and sums | 68 | 60 |
| Python, Ray, reading, contributions, the facets and the kernel | about 70 | |
| idle, at the start and the end | about 50 | |

The transform alone took 1.4, 1.5 and 2.1 times the planner's estimate with 8, 16 and 32 processes, so those 32 processors are probably 16 cores.
On another machine of the same kind, the same gridders were 30% slower, probably because of its host's other tenants. We first took that for a cost of the service, which was a wrong guess.

We also guessed that smaller towers would suit its smaller caches. They do not, and no other choice of the planner's was more than 1% better:

| the transform alone, on 32 processors | core-seconds, one run each |
|---|---|
| as planned, with subgrids of 768 cells | 186 |
| subgrids of 512 and of 384 cells | 187 and 195 |
| eight taps along w | 191 |
| 512 MiB for samples, in place of 256 | 183 |
| 9 facets, in place of 16 | 187 |

That processor stores one vector a cycle, and a step needs 50 stores. Keeping a window of cells in registers while sorted steps pass through it would
save most of those where rays are dense. By calculation that is 7% of an invert and nothing of a predict. It was not built.

Units still overlap. `standin`'s towers have 4.7e9 cells whether it is planned for 8 gridders or for 32, so the overlap comes from the chunks' shapes and
the limit on memory, and not from sharing out the work. By calculation, removing all of it would save about a tenth of the transform.

## Weights and gains on `wedge`

They had added 38% to a pass, against 6% in the transform alone, and we had suspected the plan and the reading of tiles. Samples of the gridders' stacks show neither.
A plain invert of `wedge` takes only about 18 ns a visibility with AVX-512, so every further sweep over a chunk is a few per cent:

| | ns a visibility |
|---|---|
| looking up each sample's imaging weight | 1.4 |
| summing those weights | 0.25 |
| looking up each row's gains | 0.6 |
| copying a chunk's weights when any of its gains is flagged | 0.3 |
| applying the gains as a row is gridded | up to 0.6 |

That is about 3 ns, or 17%. Six rounds through the service on that machine agree: 3.85 s against 3.30 on average, which is 17% more, and misses the aim of 15.
The 38% came from three rounds on a machine with AVX2, where the lookups may cost more. We did not profile it there.

Keeping the last chunk's gains for the next, which has the same rows half the time, saved 0.25 ns and was dropped. A flat index into the table of gains
was dropped too, since an antenna beyond the table would have read another interval's gain and raised no error.
Meeting the aim needs the imaging weights to be looked up inside the sweep that grids a row.

## Four channels

Spreading and gathering samples take under a third of the cores' time. Finding their taps, sorting them and fetching their rows take about as much, in six
places of 2 to 9% each. The largest wait, for a row's coordinates, is 4% of the pass.

## A spectrum

On half of `wedge`, stored, a residual pass with 4 terms and 8 sub-bands took 20.0 and 20.7 s against 5.8 and 5.5 s for a flat one, and 3.1 times the core-seconds.
The aim of 2.5 is still missed. Over both passes, spreading rays one by one took as much as merging them into lattices, where in a plain invert it takes half as much.
So the likely cause is that gridders of 2 GiB have no room for all the lattices of six stores. We did not try larger ones.
