# The trap at a checkpoint's commit never sprang

State: fixed. Found by: `test_a_seeded_bug_is_caught[no-ledger-check]`, whose planted bug was no longer caught. Only the tests were wrong.

**Cause.** [The index](../history.md) adds a key to every commit of a run's record. The trap's pattern expected that record alone. So for about an hour neither the real campaigns nor the simulation struck just before or after a checkpoint's commit, and all but that one test still passed.

**Fix.** A commit is described without the index's keys. No pattern, seed or limit was changed. A new test holds the pattern against the service's own commit.
A simulation of 3,000 faults with a new seed then struck there 26 times, and broke no promise.
