# Any user could destroy any stored observation

Scripts: `security/regroup-deletes-anothers-observation`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A user chose a run's id and a name so that his regrouped copy got the id of another's sealed observation.
Abandoning the copy emptied her folder.

**Cause.** `copy_id` was the XXH3 of text that the user chooses, XXH3 can be inverted, and nothing checked that the id was unused.

**Fix.** The id is the first 128 bits of a SHA-256, and reserving a copy refuses an id that any observation has. Every other
observation's id comes from chance. The sweep takes a copy's id from its run's step, so runs that were queued before the change
are still tidied.

**Test.** `tests/state/test_regrouping.py::test_a_copy_is_never_given_the_id_of_another_observation`

**Cost.** Submitting a regrouping reads the list of observations once.

**Review.** An independent review read every use of the checksum in a key. One more was shared between users: the id of a selection, by which the coordinator remembers where chunks are cached. No forgery was tried, but it is now a SHA-256 too (`test_the_id_of_a_selection_cannot_be_forged`).
