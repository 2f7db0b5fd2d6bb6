# Commands must carry fences

**Problem.** [A late command could still delete](bugs/refused-delete-happens-later.md). A node gets the same bytes from a sender who waits as from a tunnel
whose sender has gone, so two guesses had grown around that: a byte of the answer sent early, to see whether a machine acknowledged it, and a list of proxies' headers.
The first cost about 50 ms a command, and [starved distant senders](bugs/distant-command-starves.md). Neither could see a tunnel.

**Decision.** A command that could undo or destroy something gets 428 without a fence. Both guesses are deleted.

| option | outcome |
|---|---|
| require a fence of every command | not built. It would break every archive that only pushes and submits, and a late creation destroys nothing |
| let `?id=` do for deletions, as it does for seals | not built. The id names the observation, but the first bug was a refused deletion of that very one |
| drop the user's key too, so that reads never write | not built. It alone stops a killed client's command at a frozen node, and a creation without a fence |
| give a fence with the 428 | not built. There would be two ways to take one. The 428 has no `Retry-After` either, or an old program would repeat it for ever |

**Expiry.** A node can freeze between any check and its commit, so a time in the fence would prove nothing. One key is regularly rewritten with versions that
it had before, and a fenced commit expects that key. No two clocks are compared, and a fast one can only have a command refused.

| who ages the fences | outcome |
|---|---|
| the coordinator, once a minute | The first design. Each new one began the minute afresh, so under the soaks' faults a fence lasted over 345 s |
| the coordinator, by the lease's beat | Not built. The beat stops in each election, and nothing would expire while coordinators fail to start |
| any node, once a minute | Not built. Nodes that are each restarted within a minute would never do it |
| any node that has seen the key stand still for 10 s, in seven steps | Chosen. It costs each node a read every 2 s, and the cluster a commit every 10 to 14 s |

`tests/simulation/test_fences.py` kills the coordinator, or its whole node, every 25 s, and requires a fence to last from one to two minutes.

Deleting old fences' keys was rejected, since a command could then not tell an expired fence from a voided one, and slow commands need to.

Fences of seals and submissions do not expire. The true run's seal takes 282 s, and a plan up to 12 minutes. The first design checked them once, on arrival. By reading, that livelocks:
a second sender who is waiting for a place would have to take a new fence each minute, and so void the seal that is running.

**Result.** `python -m tests.simulation --faults 2000 --late-commands DEFENCE --keep-going --jobs 2` found no violation with `fences`, 8 with `closed-connections` and 7 with `nothing`.

**What is weaker.** If a partition loses a close, a later *read* no longer stops the command, as the probe did. Only a fence or its expiry does. A creation without a fence can then happen late.

**Tests that changed.**

| test | change |
|---|---|
| `test_a_plain_command_whose_close_was_lost_cannot_follow` | the command has a fence, and its connection stays open. Its cases of a later read, or a command about another thing, went with the probe. The tests of expiry bound those |
| `test_a_proxy_that_shows_itself_cannot_deliver_a_command_late` | replaced by a test that every route gets 428, whatever its headers |
| `test_http_1_0_gets_no_interim_response` | gone with the early bytes |
| `test_a_sender_who_waits_gets_a_whole_answer_however_often_it_is_probed` | its largest case remains, without probes |
| the simulation's plain sender, and the audit's users | they take fences. The planted bugs must now also remove the check on arrival. Seeds, delays and thresholds are the same |
