"""The fault harness and its checker: `python -m tests.faults --help`, and docs/promises.md.

workload, witness, data    users, who need only URLs, a token and the store's URL
history                    all that they sent and received
record, checker            the history, held against each promise
load                       those users and the audit's together, and both judges
sandbox, network, clusters real nodes and servers, each on its own host
faults, inside/            what is done to them, from without and from within their processes
campaign                   all of these together
timetable                  faults for separate machines, each of which applies its own share
"""
