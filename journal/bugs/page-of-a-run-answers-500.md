# The page of a run in sub-bands, or of one whose observation was deleted, answered 500

Scripts: none, since it was found while testing the conversion of old homes. State: fixed.

Found by: the project's own tests.

**How it showed.** `GET /runs/ID/coverage` failed for a complete run with `--channels-out`. Once a run's observation had been deleted, that route and
`/outline` said that the store had lost its table, and the run's page showed no images.

**Cause.** The mean of sub-bands counts a chunk once for each sub-band, and the route took that count for the number of chunks. Neither route allowed for results that outlive their data.

**Fix.** The coverage counts the chunks that it finds. Both maps are empty for deleted data.

**Test.** `tests/service/test_true_answers.py::test_a_run_in_sub_bands_has_a_coverage` and `test_a_run_can_be_shown_after_its_observation_is_deleted`.

**Cost.** None.

**Review.** An independent review asked for seven views of about thirty converted runs, of several Stokes parameters, windows and observations, and none answered 500.
Once a deleted observation's name had been used again, both maps said that an ingest was abandoned. That is fixed, and the second test covers it.
