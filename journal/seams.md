# Five seams, so that the next changes do not meet in the same files

**Problem.** A new transport, a cheaper major cycle, gains across the field and gains for the feeds all had to edit `operations/base.py` (553 lines), `operations/refine.py` (730) and `Subtraction`.
The aim was to part them with interfaces that today's code uses, and to change no result.

## One unit

A gridder, a reduction in one process, the tests and the rehearsal each had their own unit, or their own `with_model`. They differed only in where the model's subgrids came from.
`operations.unit.Unit` now takes that as a function. A base class with a subclass for each was the other way, but it would have kept four classes to vary one argument.

## A unit's result is a value

A solver's sums were appended to the last message by a closure, and each accumulator took `contributions[-1]`. A log cannot hold a closure, so a facet that was lost in a calibrated pass had every unit read, predicted and gridded again.

| option | |
|---|---|
| a second message and a second ledger for sums | not built: the two ledgers could disagree in a checkpoint |
| an object that cuts a facet's sums on demand | not built: the log and any transport would call back into each solver |
| **`Gridding.sums`, a plain value for each facet** | it travels in the unit's last message, and is added under the same lock and ledger entry as the pixels |

The log writes each facet's sums as a pickle whose arrays are not copied. A density's patches used to be copied as they were pulled. They are now sorted in place, 32 cells at a time, since a plan has no memory for a second copy.
Every reduction now keeps a log, within the same 2% of its processor time. The seconds that this saves after a fault were not measured.

**The simulation had not used its logs since 88c1e596.** A planted bug that doubled the logged sums went unnoticed in 1,500 faults, although the campaign counted 8 "units from logs".
The stand-in for a log's file had no `flush`, the writer's executor hid the error, and that count includes units that were still in the outbox.
With the stand-in mended, 1,000 faults that mostly kill facet workers (seed 7105) read 187 facets' sums from logs with no violation, and the planted bug was caught in the first episode. `tests/simulation/test_logs.py` keeps that check.

Mending it changed every seed's history, and the test that plants `sweep-without-manifest` then caught that bug in none of its four episodes. Over 24 episodes it is caught in 16, against 17 before, so the test had relied on luck.
It now demands 4 of 12, where it demanded 1 of 4. Any simulation that catches the bug in half of its episodes or fewer is likelier to fail that than it was before.

## One function for a chunk

Four layers each decided whether to sweep a chunk again: for double precision, for gains that were averaged for the sums, for the outliers of a plain solve, and for the survey.
`Subtraction.residuals(stored, model, sums)` now has one rule. If the sums need other gains than the residual, the chunk is swept once for each.

| interface | hides | has |
|---|---|---|
| `Correction` | whether the gains act before the sweep or within it | no gains, a plain table, a chain |
| `SolverSums` | what is added up from each block or chunk | a chain's sums, a plain solve's, the survey's sample |

A plain solve without outliers now makes a residual that it throws away, which is one subtraction in place for each sample. Avoiding that would have taken a second entry to the loop.
In double precision, a refinement sweeps twice where it could sweep three times, and a plain solve with outliers once where it swept twice.

## A step states its rejection

| option | |
|---|---|
| store every sample's share now | not built: it is about 2 TB for the true run, and nothing would read it until passes image only a model's change |
| derive the rule from the run's format | not built: rules changed between releases, and a record has its own flags |
| **one `Rejection` in each step's record, with a numbered rule** | a change of rule is one new number |

The three flags were always set in one order, so they give four rules. `upgrades/rejections.py` reads them from a record's bytes as it is decoded. Format 1 rejected nothing.
`rejection_of(run)` serves the run's description, exports and branches. Stored shares would be one more field there, naming the model that judged them, and `Subtraction.taken_away` is the one call that an export would replace by reading them.
An export still takes the shortest baseline that it marks from the run's settings, since a pass that only solves does not record it.

`GET last-pass` lost its field `outliers` with the flags. Had it stayed, a client of 513317c5 would have taken the absent flags for an old rule, and marked other samples in silence. It now fails instead.

## A chunk's version, and several Stokes parameters

The header's 32 bytes were full. Another magic or a longer header would have changed every chunk's checksum, and a resumed ingest must send the same bytes.
So the version is the top two bytes of `labelled`, which were always 0. Earlier releases refuse any other value.
A source proves that two chunks have the same rows by encoding coordinates again and comparing checksums, so a second version must be tried there too.

Putting four parameters in one chunk would make a pass over Stokes I read around the others, and needs another chunk table. They stay separate observations, and `OpenStokes` opens one chunk of each as a group. `--parang` is its user today.
A view still knows only one partner for each member, so four hands need a wider `Turning`.

## No result changed

Each comparison was of the commits before and after, on the same machine.

| compared | found |
|---|---|
| 75 passes on 14 antennas: each kind of solve, residual and survey, with and without outliers, in single and double precision, whole and in shards, with a checkpoint after each unit | the same bytes in every tile, table and density, and the same statistics |
| self-calibrations of `Case.random` 1, 2, 4 and 7, of 17 to 38 steps | the same bytes |
| six exports of residual data, by 513317c5 and by this code, from one home that 513317c5 had made. Three had their flags removed, as by each earlier rule | the same bytes. Those data did not tell the three earlier rules apart, which `tests/operations/test_any_plan.py` does for the first two |

**The source did not get shorter.** It grew by 254 lines, of which 77 are code, and the rest imports, docstrings and blank lines.

| change | lines | of code |
|---|---|---|
| one unit, and sums as a value (8bd531dd) | -82 | -15 |
| `refine.py` as five files (a27ad71b) | +133 | +26 |
| one function for a chunk (08ffd990) | +66 | +13 |
| the stated rejection, with its upgrade (25f046ed) | +89 | +34 |
| the version and `OpenStokes` (b63ab265) | +48 | +19 |
