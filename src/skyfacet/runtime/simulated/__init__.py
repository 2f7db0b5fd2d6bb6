"""The simulated runtime: a whole cluster in one process, in virtual time, from one seed.

`world` schedules simulated threads. `library` makes the standard library's clock, random numbers,
locks and threads use that scheduler. `network` carries messages, `backends` puts a store and a
catalog behind it, and `actors` does what Ray does. tests/simulation runs the product on all this.
"""
