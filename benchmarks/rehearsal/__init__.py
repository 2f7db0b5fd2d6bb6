"""A rehearsal of the true run on a large cluster, in one process. See docs/rehearsal.md.

`observation` makes the table of chunks, and has the real API admit a run. `director` takes that
through the real coordinator, in the virtual time of `clock`, and with the `backends`. The stand-in
`workers` only wait: for the rates of `hardware`, and for what `timing` measures on real units.
`tables` replays their reading of gains, and `results` stands in for what they would make, from a
`recording` of a real run. `report` prints the estimates, and `check` holds them against real runs.
"""
