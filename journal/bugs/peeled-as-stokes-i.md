# What was peeled from Stokes V was written as Stokes I

Scripts: none. State: fixed.

Found by: reading the code.

**How it showed.** By reading, and then in a test. `selfcal NAME.V --to-ms` added what it had peeled to both parallel hands, which spoiled Stokes I and left V unpeeled. Q and U were treated alike.

**Cause.** The writer assumed Stokes I.

**Fix.** It adds to the two correlations that form the run's own parameter, with their signs and their factor of i, so that the other three parameters do not change.

**Test.** `tests/formats/test_ms_ownership.py::test_what_is_peeled_goes_to_its_own_stokes_parameter_alone`

**Cost.** None.
