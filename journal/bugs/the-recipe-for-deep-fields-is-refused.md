# Parts of the recipe for deep fields were dropped or refused

State: fixed. Found by: an independent tester.

| how it showed | cause | fix |
|---|---|---|
| `--add-to` moved the primary beam, and a corrected flux fell from 3.80 to 2.21 Jy | the client did not copy the run's `--pointing` | it does, as does `plan` |
| a night that needed no gains could not be added | its self-calibration has no table | any job takes that run's data as they are, and says so |
| `selfcal --model RUN` was refused without a size | it took a suggested size | it takes that run's pixels |
| `--follow` was refused with each night's own gains | a waiting run kept only one run's gains from deletion | it keeps them all |
| a notebook lacked `refine`, `directions`, `regions`, `search`, `outliers` and `bits`, and took no tuple of gains | its keywords are listed by hand | they are there |

**Test.** The last five in `tests/uses/test_nights.py`, which runs the manual's commands. `bits` has no test of its own.

**Cost.** None.
