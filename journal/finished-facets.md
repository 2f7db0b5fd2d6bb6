# Saving a facet that has finished

**Problem.** [A pause discarded finished facets](bugs/pause-discards-finished-facets.md) while another was being rebuilt, since their sums had been transformed in place.

| option | outcome |
|---|---|
| save every whole facet before finishing it | not built: it writes every grid once more in every pass |
| list the tiles in the run's record | not built. A facet can have many, and the record is bounded. Tiles have one copy, so progress would not survive one damaged object, and the patrol would need a second rule |
| when a pass stops, write a checkpoint that holds the result and its objects | chosen |

Such a checkpoint has a full ledger and two copies, so progress, the patrol, second opinions and the fault tests' judges treat it like any other. A pass that is not stopped writes none.
Any facet worker can write it, since the one that finished the facet may be dead. Loading it puts back any tile that has been damaged.
If saving fails five times for another reason than an outage, or the store lacks room, the pause goes ahead, and the facet resumes from its last checkpoint.

Each operation has its own type of result, with arrays and nested tuples. Declaring those for JSON would be one more duty of every operation. They are pickled instead, as on their way through Ray, and read by an unpickler
that knows only arrays, fractions and Skyfacet's plain values. So renaming a result's class, or changing its fields, is a change of the stored format.

**Test.** `tests/simulation/test_pausing.py` loses one facet of four at the end of every pass of seven kinds of run, and pauses. It demands 75% of that pass saved, and the right result.

**What the audit found.** A paused run with no resident facet was shown at rest while these checkpoints were still being written, and in a soak its progress then rose. Stopping the cluster on that word would have lost the work.
Being at rest had been guessed from an empty placement. A pass now says that it is under way, and the test above demands that. The test in `test_runs.py` gives that mark in place of a placement.

A plain invert keeps its checkpoints through an upgrade, so `tests/workers/test_resident.py` holds the bytes of one from format 4, and fails if its classes change.
