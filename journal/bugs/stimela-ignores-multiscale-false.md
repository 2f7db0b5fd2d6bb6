# A Stimela recipe could not turn multiscale cleaning off

Scripts: `stimela-ignores-multiscale-false`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** `multiscale: false` was accepted and changed nothing, and `no-multiscale` was unknown.

**Cause.** Stimela passes a switch only when it is true. The cabs had the `no-` form only of switches that are always on by default, and [this one no longer has a fixed default](cycle-option-ignored.md).

**Fix.** Such a switch has both forms, and Stimela refuses a false for either.

**Test.** `tests/cli/test_stimela.py::test_a_switch_that_may_be_on_by_itself_can_be_turned_off`

**Cost.** A recipe that says `multiscale: false` must say `no-multiscale: true`.
