# One user's survey held up every other user's solves

Scripts: none. State: fixed.

Found by: [the campaign of seed 6612](../late-campaigns.md).

**How it showed.** One survey took 173 s to finish, and other users' solves took up to 88 s meanwhile.

**Cause.** A facet worker had one lock for all fits and searches, to bound their memory. A survey holds it for its whole search. But each run's plan already has memory for one fit on each of its workers, so runs had no need to wait for each other.
A survey, a search among outliers or a plain solve also took its turn after its run had been cancelled.

**Fix.** Each run has its own lock, in `operations/fitting.py`. Every fit gives up if it is no longer wanted when its turn comes.

**Test.** `tests/operations/test_fitting.py`

**Cost.** None is known. Fits of several runs now share the worker's cores, and use memory that was planned for them but lay idle.
