# A source at a model's edge, or a part of one, was still subtracted twice

State: fixed.

Found by: an independent test of the fixes to commit 61a1122a.

**How it showed.** Some gains subtracted a source of 3 Jy. With `--subtract` of a model that had it 3 pixels from its edge, -2.6 Jy was left. A shallow clean's model left -0.95 Jy.

**Cause.** [The guard](wider-clean-lacks-its-brightest-source.md) passed over any model's edge, and up to half of the flux, since the solve's own model may have a neighbour of the source.

**Fix.** Those allowances hold only within the image of the solve. Beyond it, a model is refused if it has 5% of the source.

**Test.** `tests/coordinator/test_directions.py::test_nor_is_one_at_a_models_edge_or_a_part_of_one`

**Cost.** The service reads the plan of the solve.
