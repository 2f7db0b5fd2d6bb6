# One request of 2.7 MiB killed an API

Scripts: `security/one-bad-body-kills-the-api`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** A list of 930,000 empty windows silenced an API for 20 s and grew it by gigabytes.

**Cause.** Validation described every fault of every member, on the event loop.

**Fix.** Every list of every request's body stops at its first fault, because `RequestBody` marks them all. A body with over
131,072 objects, arrays and fields is refused while it arrives, which also bounds unknown fields and the parser's memory.

**Test.** `tests/service/test_hostile_bodies.py::test_validation_stops_at_the_first_fault_of_a_list`, and the test after it.

**Cost.** One sender can declare about 20,000 windows and files, and needs `--shard` for more.
