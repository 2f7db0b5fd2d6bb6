# An observation without contents was imaged with its own regrouped copy

Scripts: none, since the audit found it. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** An archive pushed an observation without `contents`, and regrouped it. An image of both and a third counted 1,800 visibilities where there were 1,200.

**Cause.** [Repeats](overlapping-files-count-twice.md) are found by times and antennas, which such an observation need not have.

**Fix.** A copy records the observation that its samples first came in, and a run refuses two observations with the same origin. A copy that an earlier version made has no such record,
but its id is derived from its source's, so the source is found if it still exists. Where either of two observations lacks contents, a run also refuses them if they share the checksum of a chunk that has weight.
Samples without times that were pushed again in other chunks are not recognised.

**Test.** `tests/coordinator/test_regrouping.py::test_an_observation_without_contents_is_not_imaged_with_its_copies` and `test_a_chunk_that_was_pushed_under_two_names_without_contents_is_not_imaged_twice`.

**Cost.** An observation's record has the new field `copy_of`. Combining an observation that lacks contents reads the members' chunk tables once more.

**Review.** An independent review found that the first fix missed the copies of earlier versions, and the same chunks pushed under two names. Both are now refused.
A test in `tests/service/test_inputs.py` had imaged one chunk under two names by accident. Its second observation now has other visibilities, and its assertions are unchanged.
A second review found it as strict: each refusal must still give its own sentence, and the last run must still take both observations.
