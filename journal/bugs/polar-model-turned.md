# A model that was turned about the pole was predicted as if it were not

Scripts: `files/polar-model-turned`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A model of the north pole whose `CRVAL1` differed from the set's by 90 degrees was accepted.

**Cause.** Centres were compared by their separation alone, and `LONPOLE` was ignored at a pole.

**Fix.** Centres are compared by how far any pixel would move, which includes the turn. `LONPOLE` is folded into the right ascension. The refusal names the `--centre` that turns the data to suit.

**Test.** `tests/formats/test_fits.py::test_an_image_that_is_turned_about_a_pole_suits_only_data_that_are_too`

**Cost.** A model of the north pole without `LONPOLE` is refused, since programs disagree about its default.
