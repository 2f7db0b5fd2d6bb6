# Sparse files that an earlier version had ingested were refused as copies

Scripts: `earlier-versions-split-files-refused`. State: fixed.

Found by: an independent tester of the clients' fixes.

**How it showed.** Commit 30df955 ingested dumps 0, 4 and 8 of a set as one observation, and dump 1 as another. Since 633f903, a run of both was refused for counting samples twice.

**Cause.** Where no length of a dump was stored, the step between dumps stood for it, and any dump within 0.7 of a step was taken for an average.

**Fix.** Dumps of unknown length are taken to last until the next, and [`--independent`](../overlapping-data.md) says that they do not overlap. The refusal names that option, and no new ingest is needed.

**Test.** `tests/client/test_reuse.py::test_sparse_dumps_that_an_earlier_version_ingested_can_be_declared_independent`

## The earlier fix

This is how things stood at 111f88ec. The code and tests that it names have been removed.

If neither has a length, a dump is an average only where one has its middle: on a dump or halfway between two, to a hundredth of a step.

**Cost.** If both were ingested without lengths, an average beside a sparse choice of its own dumps can pass, as it did before 633f903. Its times are those of the case above.

**What that left.** Dumps 0 and 4 beside dump 2 were still refused, since they have the very times of two dumps and their average. Ingesting them again stores their lengths. The last case of the test was expected to fail.

**Why no rule can decide it.** Of a row, 30df955 stored only its time, antennas, uvw, weights and values. An average whose uvw were computed again has those of the dump at its middle. Its weights and values are no longer the sum and the mean of its dumps' once it
has been calibrated or reweighted, which is what an average is made for. So any rule that accepts the sparse dumps also accepts some average, and counts its samples twice without a word. The refusal costs one more ingest.
