# On crowded cores, one user's flood of connections stalled another's requests

Scripts: none, since the audit found it with `benchmarks.hostile`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** The honest user's commands stalled for a minute or more. An independent review ran the benchmark beside 30df955, on the same four cores with 24 busy processes.
Her answered requests took 4.1 s at the median, against 0.24 s, and she had 24 answers in 186 s, against 57 in 198 s.

**Cause.** The API's event loops spent 63% of their time on the attacker's idle connections, since they accepted 64 in every turn. A request takes many turns, and waited behind a batch in each.
Fences have added turns to every request. At 30df955 that share was under half, while the loops were also held up in parsing the attacker's large bodies.

**Fix.** After a full batch, a process accepts nothing for twice as long as the batch took, up to 1 s. In one more such pair of runs the medians were 0.29 and 0.23 s, with 58 answers in 150 s and 57 in 129 s.
On cores so crowded, single requests still time out and are repeated, as at 30df955, where the slowest invert took 67 s.

**Test.** `tests/service/test_accepting.py::test_a_server_rests_after_a_full_batch_and_then_goes_on`

**Cost.** A backlog of over 64 connections is accepted more slowly.

**Review.** A second review found that the rest had no bound, so a process that froze during a batch would accept nothing for twice as long after it woke. It now has one, which the test's third case shows.
The other two cases demand what they did. The benchmark was not run again.
[The audit](../earlier-audits.md) confirmed that by reading: their bound of 2,000 s is just the rest that they had before. Every case sets its own bound, so none checks the product's one second.
