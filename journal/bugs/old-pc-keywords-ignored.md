# A model that was turned by `PC01_01` was predicted as if north were up

Scripts: `old-pc-keywords-ignored`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** A model that was rotated by 17 degrees, in the spelling of older CASA exports, was accepted.

**Cause.** That spelling was not known.

**Fix.** It is read like the others, so such a model is refused.

**Test.** `tests/formats/test_fits.py::test_unusable_models_are_refused`

**Cost.** None.
