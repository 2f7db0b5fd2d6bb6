# A pause could not save a finished facet of a cube's scatter

Scripts: none. State: fixed.

Found by: a lead of the independent reviews of 61a1122a.

**How it showed.** Writing [the checkpoint of such a facet](../finished-facets.md) raised an error whenever the facet had listed any scratch. A pause then goes ahead without it, so its units are read again. We showed the error in one process, and not on a cluster.

**Cause.** The result held a class that checkpoints refuse. Its references were also to parts of an object, where a checkpoint reads and mends whole ones.

**Fix.** The result names the whole object, and holds its pages as encoded bytes.

**Test.** `tests/cubes/test_pieces.py::test_a_checkpoint_can_hold_a_scatters_finished_facet`

**Cost.** None.
