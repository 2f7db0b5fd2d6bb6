# With no service, a command failed if its standard error was closed

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** `skyfacet invert ... 2>&-` said that its own service had failed.

**Cause.** A socket took the free descriptor 2, so the keeper started with none.

**Fix.** The command first opens `/dev/null` as each of the three that is closed. That also keeps a library's messages out of whichever file would have had the number.

**Test.** `tests/embedded/test_alone.py::test_closed_streams_and_a_limit_on_addresses_change_no_image`

**Cost.** None.
