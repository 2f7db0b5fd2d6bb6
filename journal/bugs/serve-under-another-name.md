# `serve` under another machine's name took that machine's OSD out of the store

Scripts: none, since it was found by reading. State: fixed.

Found by: reading the code.

**How it showed.** With a mistyped name, the OSD's launcher moved its OSD into the other machine's place, and marked that machine's live OSD out.
Only then did it fail to listen on the other machine's address. A second `serve` on the right machine, with another folder, took the place of the first likewise.

**Cause.** An OSD takes its machine's place before it listens on any port, and nothing earlier checked whose machine this is.

**Fix.** Before it makes or starts anything, `serve` checks that the name is an address of this machine, and that no other `serve` runs here under it.

**Test.** `tests/site/test_site.py::test_serve_starts_nothing_for_another_machine_or_for_a_second_time`

**Cost.** None.
