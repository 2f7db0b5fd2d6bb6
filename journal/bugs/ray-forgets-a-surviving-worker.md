# Ray forgot how to call a sound worker, and coordinators died of it

Scripts: `ray-forgets-a-surviving-worker`. State: fixed.

Found by: the independent audit of the promises.

**How it showed.** A leader was paused for about 20 s, replaced and woken. Later, when only one of the workers that it had started was left, every new coordinator died while adopting that worker, until a cold start replaced them all. In one soak six coordinators died, runs stood still for about 40 s, and two of five sound nodes were set aside. No answer was wrong.

**Cause.** Ray's head logs the end of the old coordinator's job twice, and so seems to delete that job's classes while one actor still lives. A process that has not loaded the class then gets an `AssertionError` from `ray.get_actor`. Skyfacet took that for the caller's own error.

**Fix.** The runtime raises `ForgottenError`, a kind of `TransportError`. A coordinator that cannot look a worker up starts another in its place. One that already knows the worker would find it healthy, so peers report the reason, and it replaces the worker instead of taking the link for cut. With the script, the run after a change of coordinator took 8 s where it had taken 36 s, once each on a busy machine.

**Test.** It had one until [calls left Ray](../streams.md). No process looks a worker up any more, so the fault, its fix and that test are all gone.

**Cost.** The worker's unsaved work is done again. Reports of unreachable peers have the new field `forgotten`.
