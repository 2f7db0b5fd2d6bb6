# A stranger who did not read kept the page from loading

Scripts: `security/stranger-shuts-the-page`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With 24 connections he made `GET /` answer 429 to everybody.

**Cause.** All requests for the page's files shared one budget.

**Fix.** They are served from memory, outside any budget. The limit on connections bounds them.

**Test.** `tests/service/test_fair_turns.py::test_the_page_needs_no_room_in_any_budget`

**Cost.** A browser fetches the page's files again at each load.
