# An export writes one column

**Problem.** [The first design](corrected-data.md) scaled the set's weights and added flags, and kept the originals. Every later read then had to work out which columns those suited, and who had written what since.
That took 816 lines, and six bugs stayed open, because a copy of some rows or a file's lost time hides the answer.

| option | |
|---|---|
| a checksum for each row of each column | settles copies of some rows, but not a user who flags what is flagged already, nor a copy by DP3 |
| always write a new set | safe, but doubles the disk, and pipelines expect `CORRECTED_DATA` |
| zero or uncorrected values where there is no gain | every program images them without a word |
| **NaN there, and nothing else changed**; flags or a new set on request | each column carries its own mask, so nothing needs undoing |

The price is that weights do not follow the gains' amplitudes, except in a new set. Skyfacet's own imaging never scaled them.

## What other programs make of NaN

We blanked one antenna and a scattering of samples, 6% to 26% in all, in a simulation and the four real observations.

| program | NaN alone | with `--write-flags`, or in a new set |
|---|---|---|
| WSClean 3.1 (another simulation) | its image is ours, to 1e-6 | the same |
| DP3 6.6 (that simulation) | flags them as it reads | its `applycal` gives our flags, and our data and weights to 1e-6 |
| QuartiCal 0.2.7 (the simulation) | flags them; corrected data equal those from the flagged set exactly | |
| CASA 6.7.0 `tclean`, standard and w-projection | **every pixel is NaN** | equals its image of zeros under those flags: exactly, or to 1.8e-7 in a new set |
| `split` with averaging, `statwt` | NaN spreads, to as much as 56% of the averages and all the weights | the same, to 1.7e-7 |
| `gaincal` | writes no table | the same, to 5e-6 |

So CASA needs flags, and the command says so whenever it leaves a NaN unflagged. I had feared that a flagged NaN would leak through CASA's averages as 0 times NaN. It did not, so flagged samples stay NaN, and restoring flags exposes no wrong value. It does leak through other tasks, so [a new set now has zeros](bugs/flagged-nan-leaks-through-casa.md).
`flagdata(mode="clip", datacolumn="corrected")` gave exactly our flags. On all five sets `flagmanager` listed our version, saved one beside it, and restored ours exactly.

A new set has the corrected data as `DATA`, and no other data column or field, or its scaled weights would bring the old problem back.

## Two sets of files

A program that cannot be seen may write an old `table.dat` back at any time, so the files that it names must stay whole.

| option | |
|---|---|
| empty the older copy, as before | an old table gives an error for that column |
| keep every copy | the set grows with each export |
| link the old names to the newest spare copy | not built: `cp -r` and `scp` expand links |
| write into the spare files in place | not built: a killed export leaves an old table a mixture |
| **rename the new files over the spare ones** | two copies at rest, and three at the peak where there were two |

Casacore names files by a number that only rises. So the closed draft is renumbered, by changing three integers in `table.dat` and the manager's header, and is then opened as a proof.
Lowering the counter instead would have been one edit, but a mistake there lets another program's new column overwrite a live one.
A spare file that anything has written to is never replaced, and nor is one of another kind of manager.

## Sets of earlier versions

`restore-ms` acts alone only where the old export's checksums and times prove that it wrote last, and otherwise asks. 30df955 recorded neither, so its sets need the options unless the export changed nothing.
The rules that compared weights with corrected data, or factored them by antenna, are gone. Old corrected columns hold uncorrected values under the export's flags, so they get NaN there in the same commit.
The tests use sets that 111f88ec itself exported to.

## The trial of killed exports

With new seeds, 1,463 kills on 12 kinds of set left none harmed: 514 of the plain export, 619 with flags and 330 of a new set.

Two more trials, which ran beside the others, hung. While a draft is being closed, its `table.dat` is a link into `/proc/self/fd`. Drafts of new sets and of flag versions lie outside any table,
so a neighbour's search for a joined set found one, followed the link to a pipe of its own, and waited for ever. The search now opens no link. The same two seeds then passed, side by side with two others: 512 more kills.

A full disk harmed no set either. But if it strikes as casacore writes a header, the process aborts with no sentence: in 3 of 45 tries, against 8 of 45 before.

## Tests that changed

- `test_ms_originals.py` tested the guessing. What concerns kept and ingested columns is now `test_ms_ownership.py`. The rest gave way to one stricter demand, that every other column and keyword is unchanged, and to `test_ms_restoring.py`.
- The kills in `test_ms_corrected.py` count renames, of which there are fewer. They fall at the same stages, use `--write-flags`, also check the saved version, and now cover the reuse of spare files.
- The trial of killed exports has the same sets, spacing and default seed, with `--write-flags` in place of the old export, and gains the other two ways. It now compares everything after a repeated export, where it left out the superseded flags.
- The audit demands unchanged weights where it demanded scaled ones. `test_other_programs.py` compares DP3's scaled weights with those of `--copy-to`.
- Gains solved on corrected data are no longer refused, since nothing is scaled twice.

## An independent review

111f88ec made 60 random histories of up to nine steps on sets of two fields. They mixed exports to three columns with models, and with other programs' calibrations, flags and weights.
Four needed no restoring, and `restore-ms` asked about 12. The other 44 got the weights and flags that 111f88ec itself reads for `DATA`. No column was lost.
Each set then took five more exports, between which another program added columns, and renumbering harmed none of those.

Reading found one fault. If the earlier export had corrected another column than `DATA`, and that column had since been rewritten or removed, its rows counted as new. `DATA` then kept the scaled weights. The command now asks.

A full disk aborted 2 of 66 more tries, and harmed nothing. Both failures were casacore's rewriting of the draft's `table.lock`. A link to memory would prevent them, as it does for `table.dat`.
Every killed export would then leave a link into `/proc` inside the set, so [it was mended otherwise](bugs/full-disk-aborts.md).

## Two cases that cannot be noticed

- **A program without locks, on another machine or account.** If it writes its table back, the set stays whole, but may show an earlier export. Flags that it saves after `--write-flags` take effect only if it writes its table back.
- **A part of a joined set that is stored far from it.** Joining leaves no trace in a part, so only the 256 nearest folders are searched. The joined set will not open until every part has had the same export. No value is lost.
