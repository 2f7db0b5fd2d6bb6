# A refusal asked for memory that was still too little

Scripts: `promises/refusal-asks-for-too-little`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A multiscale clean asked for 686 MiB, and with that much for 1,201.

**Cause.** A run has several plans, and the first that did not fit gave its own figure.

**Fix.** After a refusal the whole run is planned again with the memory that was asked for, until it fits, and the last figures
are given. The check that a client makes before it uploads a model still plans only one pass.

**Test.** `tests/service/test_true_answers.py::test_the_memory_that_a_refusal_asks_for_is_enough`

**Cost.** A refusal for memory takes up to four more plannings.
