"""The simulated runtime: a whole cluster in one process, in virtual time, from one seed.

`world` schedules simulated threads. `library` makes the standard library's clock, random numbers,
locks and threads use that scheduler. `network` carries messages, `backends` puts a store and a
catalog behind it, and `actors` does what Ray does. tests/simulation runs the product on all this.

Code that is to be simulated uses the standard library as usual: `time.monotonic()`, `secrets`,
`threading.Lock()`, `ThreadPoolExecutor`. Three things need care:

- Look these up through their module when you use them. `from time import monotonic` escapes.
- Do not block while holding a lock that was made when its module was imported: that is a real one.
- Do not let the order of a set of objects that hash by identity decide what is sent or written.

Anything else that reaches outside the process, such as a subprocess or a socket, needs a stand-in
in tests/simulation/cluster.py.
"""
