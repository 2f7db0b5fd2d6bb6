# An earlier client wrote raw data as corrected, and deleted a night's gains

State: fixed.

Found by: an independent tester of 6f4d27a4.

**How it showed.** The command of 513317c5 met a service of 6f4d27a4. It replaced a right `CORRECTED_DATA` with the raw data, for a run with each night's gains. It copied weights that were 50% off, for a set whose weights an H5parm had scaled. Its `--older-than` deleted gains that a deep field still used. Each exited with 0.

**Cause.** Only the newest client knew the fields that said so, and the service could not tell clients apart.

**Fix.** A client now sends `Skyfacet-Format`. The service holds that against the format that first had what is in question: nightly gains, H5parms of several directions, screens, scaled weights, or partners for `--parang`. It answers 409, with the advice to upgrade, to a deletion of such a run's input, and to the request for an observation's files, with which every export to a Measurement Set begins. It also refuses such a client's `ingest --bits`, whose rounding [could erase a sky](bits-erase-the-continuum-beside-a-maser.md).

**Test.** `tests/service/test_earlier_clients.py`

**Cost.** The clients of 513317c5 and 6f4d27a4 send the same headers, so the later one is refused those requests too. They are known by httpx's own name, by a token that follows the fence, and by the `id` with which they ask for the files. An independent review found that a proxy which sorts headers hid them, so a request now passes for another program's only if it has httpx's own order. A program of a user's that looks just like that is refused those requests until it sends the header, as the answer says. An earlier client is refused every export to a set that such a run has read, since it does not name the run.

So the client of 6f4d27a4 must be upgraded for some exports that it would have made rightly. Its requests are the same as the earlier one's, byte for byte, and no field of the answers is required by only one of them.

**Not chosen.** Refusing the run's status is exact about the run, but would stop every `httpx` program that waits for one. Changing a field so that the earlier client trips over it needs a false answer for each case. Refusing every client that states no format would stop all of 6f4d27a4's.
