# Where a tower's layers are transformed

## The problem

The first transform (761b339) gridded in C++ and did everything else in NumPy: a ring of w-layers
in memory, two pruned FFTs for each layer, and Horner's rule under the w-screen. It was right at
the first try, and slow. On `standin` the towers took about 1,100 core-seconds, against 100 for
reading and condensing 2e9 visibilities. That is 70 to 90 ns for each cell of each layer.

A profile showed that no one thing was to blame:

| share of a unit | |
|---|---|
| 21% | pocketfft |
| 23% | copies to pad, crop and transpose |
| 17% | gridding, mostly moving one finished layer out of a tile into a 500 MB ring |
| 7% | Horner's rule |
| 5% | page faults |

Each layer went to memory and back about four times.

All figures here are from every sixth or seventh unit, scaled by the plan's costs, on a machine
that was busy with other work. They are good to about 25%. `docs/performance.md` has whole passes.

## Options

**Another FFT library.** Nanoseconds for a point of a one-dimensional complex128 FFT, on a block
that stays in cache:

| length | scipy | numpy | ducc0 | FFTW (wheel) |
|---|---|---|---|---|
| 512 | 3.5 | 3.5 | 3.7 | 1.8 |
| 576 | 3.7 | 3.7 | 2.7 | 3.6 |
| 720 | 4.4 | 4.3 | 3.0 | 4.3 |
| 1,024 | 4.0 | 4.4 | 3.2 | 2.0 |

Out of cache all four took 8 to 24 ns at 1,024. FFTW wins only on powers of two, and our sizes
follow the data. Even a free FFT would have saved a fifth.

**Small towers merged into large subgrids.** Not built. A tower that fits in cache is 128 cells
wide, and its margins would then mean 3.7 FFT points for each useful cell instead of 2.3.

**Transform each strip while it is in cache (chosen, aae676e).** The gridder already keeps eight
layers side by side in one vector. In that layout an FFT is the scalar algorithm with no shuffles,
about 80 lines. A strip of tiles is gridded, transformed along v at once, and stored already
cropped. The second FFT and the w-screens are applied a row at a time. The subgrid's cells never
exist all at once, and a layer goes to memory once.

| | `standin` | `wide` |
|---|---|---|
| NumPy towers, core-seconds | 1,102 | 918 |
| native towers, same units | 539 | 474 |

The price is that the native module holds an FFT as well as the gridding, and is about 1,000 lines.
Contributions, folds, condensing, sorting and planning stay in Python.

## What failed, and wrong guesses

- I estimated 4e9 cells of layers for `standin`, and 12 to 16 ns for each in NumPy. There were
  14e9, at 70 or more. Four hours of rotation make the data 60 to 80 layers thick in the outer
  uv plane, and I had priced memory traffic as if it were cache traffic.
- I then blamed overlapping units for the 14e9. They account for a factor of only 1.3 to 1.5
  (`units.md`). The volume is real, which led to `kernel-width.md`.
- Inlining one template into a wrapper for each instruction set took 82 s to compile and made the
  profile one symbol. Including the loops once for each set takes 35 s.
- Left to the compiler, the w-screen's sine was computed in 256-bit halves and reloaded as 512 bits,
  a stall that took a quarter of the second FFT's time. It is now written on vectors.
- A `std::vector` of tracks cost 160 ns a row in page faults, more than gridding the row. NumPy's
  allocator asks for huge pages, so the tracks live in an array.

## A second round

One tower of 512 x 512 cells and 64 layers, sparsely filled, eight processes at once, old and new
alternately. Nanoseconds for each cell of each layer:

| | grid | degrid |
|---|---|---|
| before | 17.1 to 20.5 | 16.5 to 21.2 |
| after | 13.3 to 14.8 | 12.3 to 14.6 |

Three changes went in together. The nine columns that two strips share are carried over instead of
being transformed twice. The half-transformed layers are written past the cache, in the order that
they will be read. The w-screen is evaluated once for each point, and then stepped by Horner's rule.
Towers of 768 cells were a little cheaper for each cell than those of 512, where I had expected
them to lose in cache, so the planner may now choose up to 1,024.

Folding facets stayed in NumPy, but in larger blocks. With blocks of 20,000 points, chosen to fit
the cache, four threads took 1.76 s over four facets that one thread folds in 0.15 s each: they
queued for the GIL between calls. With 150,000 points one thread is no slower, and four take 0.31 s.

A gridder now keeps a tower's scratch from unit to unit. On half of `cored`, in three rounds side by
side, its system time fell from 5.6 to 9.7 s to 3.3 to 7.8 s in an invert, and from 9.4 to 11.8 s to
5.5 to 9.1 s in a predict, of about 40 s in all. Letting the C library keep 512 MB of freed memory
instead of 64 MB gained nothing more.
