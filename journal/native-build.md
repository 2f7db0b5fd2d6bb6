# One native module for each package, compiled in parallel

## The problem

`make install` took four minutes. The transform's `module.cpp` was one compile of 130 CPU seconds, since it held three versions of every loop, and also the loops of cleaning, packing,
the weight grid and ingest. pip compiled it again for each extra, and for any changed line of C++. The code that makes a version for each instruction set was written twice, and a third module used `target_clones`.

## The choice (263959f7)

A package with a folder `native/` has a module `_native`, and there are seven. `src/skyfacet/native/version.cpp` is compiled for each module and each width of vector, so the build is 25 compiles, which `setup.py` spreads over the cores.
A module is rebuilt if a file of its own, a shared one or `setup.py` is newer than it. `make` runs that build beside pip, and tells pip to leave the modules and the bytecode out.

Each was measured once, on four cores of a crowded machine, with packages from a nearby cache.

| | seconds |
|---|---|
| `make install` in a fresh clone, with no cache of pip's | 62 |
| of which the native build, by itself | 43 (146 of CPU) |
| its longest compiles: the transform's three versions, and its bindings | 18 to 22 each |
| a changed loop of the transform; of calibration; no change | 24; 10; 0.3 |
| another extra | 10 |
| `make wheel`, from the unpacked sdist | 57 |

## Options

| option | verdict |
|---|---|
| split by instruction set alone | Its compiles took 23 to 39 s, and a change to cleaning would still rebuild the transform. It is a part of what was chosen. |
| `-mavx2` and the like for each version's compile | Not built. The standard library's inline functions would get those instructions too, and the linker may keep that copy for every caller. The pragma covers only the loops. |
| pybind11's `ParallelCompile` | Not built. It limits the compiles of each module, but not of all, and modules that share a source would share its object file. |
| Meson or CMake | Not tried. It would be another tool to install, for 40 lines of `setup.py`. |
| pip, with its own bytecode | It installs the wheel and its dependencies in 67 s, on one core. |
| pip with `--no-compile`, and then `compileall` on all cores | Chosen. pip takes 33 s, beside the compiler. |
| uv | It takes 8 s on two cores, with no bytecode. But it reads none of pip's configuration, such as a site's mirror, and the compiler is the limit anyway. |

Seven modules cost more CPU than four, since pybind11 takes 7 to 9 s for each module's bindings, however few they are. The C++, its stubs and their imports grew by 131 lines.

## The same results, as fast

Twenty-one cases covered the loops of every module that computes, in each of the three instruction sets. All 63 gave the same bytes as 513317c5. The two builds shared a core, and each case's time was the best of four such runs.
The geometric mean of new over old was 0.995, 0.989 and 0.997 for the portable loops, AVX2 and AVX-512, and single cases ranged from 0.86 to 1.06.
The sums of weights are left out of the first two, since `target_clones` ran the widest version whichever was asked for.

The sweep's hashes at first seemed to vary from run to run. They do so in 513317c5 too, between the same two values, since the test's case draws its random numbers in the order of a set.

For Arm, the loops compile with GCC's cross-compiler and the bindings pass its check of syntax. They were not run. Clang 14 could not compile the transform before, and cannot now, since it lacks `__builtin_shuffle`.
