# An ingest on a slow link kept it full, and stored almost nothing

Scripts: `limits/an-ingest-on-a-slow-link-never-ends`. State: fixed.

Found by: an independent tester.

**How it showed.** At 12 Mbit/s with 16 processes, the link carried 189 MB in 130 s, and 16 MB were stored.

**Cause.** The service discarded any upload that was slower than 256 KiB/s, and the sender had up to 64 under way, whatever its link. The client's timeouts took bytes that waited in its kernel for silence.
It also repeated a late transfer at another node, and let both run to their ends.

**Fix.** Both ends now [judge by progress](../deadlines.md), and have no least rate. An ingest's processes share a window, which starts at two uploads, and widens for as long as each takes under 5 s or under twice the quickest.
A transfer that is moving is repeated only if a younger one has finished, and the loser is ended. An upload that has been refused stops at its next megabyte. Downloads had the same faults, and follow the same rules.

A fixed time for each upload was considered for the window. It would have held a distant sender, whose single connections are slow, to two of them.

**Test.** `tests/client/test_slow_links.py`, `tests/client/test_upload_window.py`, and `tests/client/test_persistence.py::test_a_moving_transfer_is_repeated_only_if_a_younger_one_has_finished`.

**Cost.** An ingest's first two uploads go alone. A large upload that nothing overtakes, at a node that answers but does not store it, is repeated after 10 s, where it was 1.5 s.
A user who trickles can hold their own share of the API's memory for as long as nobody else needs it. A reader that stops is dropped after 15 to 30 s, where it was 15.
