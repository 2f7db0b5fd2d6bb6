# A chain's directions were subtracted in the wrong place, and from the wrong Stokes parameter

Scripts: `directions-at-another-centre`, `directions-subtracted-from-quv`, `refining-with-another-model`. State: fixed.

Found by: an independent tester of the core.

**How it showed.** `invert --gains RUN --centre ...` left a source of 3 Jy in the image, and put a negative copy of it elsewhere. The error was 1.4.
`invert --stokes V --gains RUN` showed a source of -2.99 Jy in an unpolarised sky. Neither warned, and a default self-calibration makes such gains.
Refining a chain against a model of another size gave its directions' gains to other sources, or failed the run.

**Cause.** A direction is a place about one phase centre, a flux in one Stokes parameter and one field, and some pixels of one model. A table recorded none of these, and was applied to any data with the same antennas, times and channels.

**Fix.** A chain that leaves its run is labelled with that run's centre and parameter, so those of earlier versions are too. `Chain.directions_for` moves its directions to the centre of the data that it corrects, and gives none for another parameter.
Gridders and exports both ask it. What cannot be converted is refused at submission: directions for another field, and their refinement against a model of other pixels. The two scripts now give an error of 8.5e-8, and a V that peaks at the noise.

**Test.** `tests/coordinator/test_directions.py`

**Cost.** A chain has the new fields `centre` and `stokes`, so upgrade every node together. Gains with directions can no longer be carried from one field to another, except as an H5parm. Submitting their refinement reads the earlier run's plan.
