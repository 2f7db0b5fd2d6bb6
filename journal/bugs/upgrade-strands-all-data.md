# An upgrade stranded all that an earlier version had stored

Scripts: `state/upgrade-strands-all-data`. State: partly fixed.

**How it showed.** In a home of 748e812, observations were listed but could not be imaged, complete runs vanished from the list,
and the message advised deleting them.

**Cause.** The records, chunks and tables had changed their formats, and nothing said which format a catalog held.

**Fix.** The catalog now carries a format number. A catalog with only records of 748e812, or with a later number, is refused by
every node and command before anything is changed. A home that 30df955 wrote is kept in the tests, with finished, paused and
queued runs, an unfinished ingest and an exported set. **Converting a home of 748e812 is still to do.**

**Test.** `tests/state/test_earlier_homes.py`, in which `test_a_home_of_the_first_round_can_be_opened` is expected to fail.

**Cost.** The catalog has a new key, `format`.
