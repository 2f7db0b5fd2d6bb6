# Killing exports at each write, on every kind of storage

A Measurement Set may be somebody's only copy, so [the draft table](model-column-swap.md) was tried with
`python -m tests.support.export_trial`. A quick form of it is in `tests/formats/test_ms_swap.py`.

Each set gets corrected data, a model, and corrected data again. Another program then flags some rows, reweights others and
appends more, and the three exports are repeated. They call the writers directly, with made-up gains and no cluster.
Each export is first repeated on fresh copies, with strace killing it at one of its writes, renames, truncations or deletions of a table's file.

After every kill, casacore must open the copy and read every column. The values and keywords must be exactly those of before
or those of an undisturbed export. Another export must then succeed, and leave no stray file. After each three exports,
every column that the owner wrote, but for `MODEL_DATA`, must still be there under its own name or its kept one.

| sets | kills | failures |
|---|---|---|
| data, flags and weights in StandardStMan, IncrementalStMan, StManAipsIO, TiledShapeStMan, TiledColumnStMan and TiledCellStMan: each by itself, and all in one | 4,522 | 0 |
| from DP3: plain, Dysco, Stokes I, scalar flags, and compressed uvw and antennas | 1,898 | 0 |
| `DATA` in Sisco | 379 | 0 |
| M87, UV Ceti and OVRO-LWA | 1,455 | 0 |
| HD 142527, at only every 40th write | 114 | 0 |

The Dysco set was also tried with "no space left" in place of each of its 388 kills, and met the same demands.
In 54 of those tries casacore aborted the process, with the set as it was. It throws from a destructor when it cannot write
`table.dat` on closing the draft, which has [since been mended](bugs/full-disk-aborts.md). A first run of this form found that a failed deletion left a file behind for good, which is mended.

Tried once each, without kills: `DATA` behind CompressComplex is corrected and left alone. These are refused, and stay readable: a
`CORRECTED_DATA` in Sisco or behind CompressComplex, and weights or a `MODEL_DATA` that share one Dysco manager with `DATA`.
Three sets that commit 30df955 had exported to twice gave their original fingerprints, before and after a new export.

Not tried: TiledDataStMan, LofarStMan and Adios2StMan; a real power cut; and a network file system.
