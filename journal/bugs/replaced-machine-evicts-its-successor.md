# A replaced machine that comes back keeps evicting its successor

State: fixed. Found by: an independent tester.

**How it showed.** A member's machine is cut off. A new machine at another address takes its name, as the guide says, and `site status` succeeds. Then the old machine's link comes back, with its `serve` still running.
Its launcher removes the new member from etcd, and evicts every learner after that. `site status` failed 36 times of 36, and stopping any other member then ended the quorum.

With two such machines, the site had not healed 90 s after both were switched off. One running member voted from the retired seat, a learner's seat had its address, and the other member waited for its turn. No loss of data was seen.

**Cause.** `Launcher._rejoin` finds its disk old, and vacates the seat at its own address, which is right only if no member runs there. It checks that it can listen there only afterwards, and `Site._claim` checks the name only as `serve` starts.
`_has_seat_for_learner` takes the running member's testimony for that of the learner at its address. By reading, an OSD's launcher that restarts on the old machine would take its successor's weight in `_take_place`.

**Fix.** A launcher touches no seat until it has listened on its member's ports at its name. An OSD waits to take its share until its name is an address of its own machine. That half has no test.

**Cost.** None. A returned machine whose own resolver still gives it the name is not noticed, so switch a replaced machine off.

**Test.** `tests/site/test_replaced_machines.py::test_a_launcher_whose_address_is_anothers_leaves_that_member_its_seat`. It needs no namespaces, since its second launcher differs only in the port of its witness.
