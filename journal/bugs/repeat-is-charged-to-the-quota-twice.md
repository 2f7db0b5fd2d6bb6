# Near a quota, requests that needed no more room were refused

Scripts: `repeat-is-charged-to-the-quota-twice`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** A chunk that was sent again got 403, so a damaged one could not be mended. A regrouping whose first try had met an outage got 403 for ever, and kept its name and its room.

**Cause.** The quota was checked before it was known whether the thing was held already.

**Fix.** A refusal of a chunk or of a sender's files is withdrawn if they have been accepted before. A regrouping that has its reservation is not charged again.

**Test.** `tests/service/test_users.py::test_a_user_whose_quota_is_full_may_repeat_an_ingest` and `::test_a_regrouping_that_is_sent_again_is_charged_once`

**Cost.** None.
