# A frozen node woke, and carried out requests that had been refused or reversed

Scripts: `audit/refused-delete-happens-later`, `audit/woken-node-undoes-later-commands`. State: fixed, but for a killed client, for which no fix exists.

Found by: the independent review of commit 30df955.

**How it showed.** A deletion timed out at a frozen node and was refused at another. When the first node woke, it deleted a complete run and a sealed observation. In the same way, a resumed run was paused again and a demoted user became an admin again.

**Cause.** A request had no lifetime. Its commit expected nothing about its sender.

**Fix.** [Every command that changes an existing thing must carry a fence](../required-fences.md), or gets 428, and fences expire. `test_every_command_without_a_fence_gets_428_unless_it_can_only_add`,
`test_a_command_without_a_fence_that_a_proxy_delivers_late_cannot_follow` and `test_a_fence_expires_at_a_node_that_froze_just_before_its_commit` fail without that.

**The limit.** A killed client's fenced command, on a connection that seems open, looks like a slow one. It can follow a read until its fence expires, which takes one to two minutes however often the leader changes. If reads voided fences, a page that polls would refuse its user's commands again and again.
`test_a_killed_clients_command_that_a_proxy_delivers_late_cannot_follow_a_read` shows it, and is expected to fail.

The rest of this page tells of the first fix. Its probes and its rule for proxies have been deleted.

**The first fix.** The routes see the catalog only through `FencedCatalog`, in `service/fencing.py`. Every command first deletes a key of its user, even if it is then refused. It writes that key before it commits, or shares another command's. Each of its commits expects the key, and checks after reading it that the connection is still open. That protects any HTTP client, also from a node that freezes just before its commit. In case the close is lost, the clients and the page also take a fence before they send, which the next command about the same thing makes void, whichever process sends it. A client that gave up on a command fences it off before its next request of any kind, and when it closes, as after Ctrl-C. A read deletes the user's key too, and a command whose sender still waits writes it again. The command that wrote it deletes it as it ends, so other reads write nothing, and one that cannot delete it is refused. Uploads take no fence, and one without an id is tied to its ingest before its connection is checked.

An open connection proves nothing if a partition has lost the close, or the sender's machine has lost power. So after it reads the user's key, and before it commits, the node sends one byte, and waits until the sender's machine acknowledges it. A machine does that only while a process holds the socket. The byte is the next of `HTTP/1.1 `, with which every answer begins, so clients need no change. After nine probes the line goes on as `100 Continue`, or in HTTP/1.0 as a 503. A sender on the node's own address is not probed, since no close is lost there.

**Test.** `tests/service/test_fencing.py::test_a_node_that_froze_just_before_its_commit_does_nothing`, `test_a_refused_deletion_that_arrives_late_on_an_open_connection_does_nothing`, `test_a_plain_command_whose_close_was_lost_cannot_follow`, `test_no_read_is_answered_that_cannot_fence_a_command_off`, and the others in that file. The last of those and `test_reads_need_no_write_once_the_users_commands_have_ended` replace a test that required a read to be answered although it had failed to fence. `tests/simulation/test_simulation.py::test_only_fences_keep_late_commands_from_taking_effect` delivers commands late under faults, and finds the bug when the fences are taken out, also if closed connections are still tested.

**Cost.** Protocol: `POST /fences`, the header `Skyfacet-Fence` and the status 412, all optional for plain HTTP. The clients need nodes of this version. A command costs two more commits, or three and a round trip with a fence. From another machine it also waits for an acknowledgement, which a client's kernel may delay. A slow command starts again if its user sends another about the same thing meanwhile, and so does a seal that outlasts its client's timeout. Each user has up to 4,097 empty keys in the catalog. An upload without an id costs one more read. So does every GET. One that meets a command of its user also costs a commit, and 0.1 to 2 s if another request has held that command up, and so does a command. It gets 503 if the catalog takes no writes then.

**Review.** An independent review closed the case that was expected to fail, in which only a read follows a killed process's command. It had 32 senders seal at once, where a seal took six times their first timeout and one API served them all. The seal ended, but after 48 s instead of 3 s, because the tries that had been given up held the user's places for planning. The changes to `Service.contents()`, `test_metrics.py` and `test_users.py` are as strict as before: they leave out only keys and a route that hold no user's data.

**Proxies that show themselves.** A command without a fence is now refused if it has a header that proxies add, such as `Via` or `X-Forwarded-For`. The 412 gives a fence, and only a sender who is still there can send the command again with it.
That costs plain HTTP clients behind a proxy a second request, and stops those that do not send it. Skyfacet's own clients are not affected, unless they are from before there were fences.
`tests/service/test_fencing.py::test_a_proxy_that_shows_itself_cannot_deliver_a_command_late` fails without it.

**Why that was not enough.** One case was left: a tunnel, or a proxy that adds no such header, holds a command, and keeps its own connection to the node open after the sender has gone. Take two histories. In one, a user sends a pause through the proxy, gives up, and resumes the run, and then the proxy delivers the pause. In the other, the user resumes the run and then sends the pause, and waits. Every node gets the same bytes on live connections at the same times in both. The first pause must be dropped, and the second must be carried out, so no node can be right in both. Only something that the sender put in the request can tell them apart, and that is the fence.

**A bug that the fix caused.** Subjects shared 4,096 keys, one each, so a command was sometimes refused with 412 because of another about a different run. `tests/test_overload.py` met that in three runs of four, once among some 155 submissions where it was counted. A subject now has four of those keys, and its fence is the oldest of their versions, so other subjects void it only by rewriting all four. Taking a fence writes three more empty keys in the same commit. `tests/service/test_fencing.py::test_commands_about_different_things_do_not_refuse_each_other` fails without this. An independent review of this change found no late commit, no livelock and no refusal before all four keys were rewritten, by reading and in 20,000 random interleavings, though by calculation a command that waits while its user fences more than about 1,300 other subjects is now more likely to be sent again than it was.

**Review of the early bytes.** An independent review sent commands through a link with a delay, with and without TLS, and had each probed 1, 9, 13 and 56 times. It used curl, urllib, Chromium, kept-alive and pipelined connections,
`Expect: 100-continue`, and a handler that raised. All got the right answer. It found that HTTP/1.0 was sent an interim response (`test_http_1_0_gets_no_interim_response`), and that [a distant command could starve](distant-command-starves.md), and fixed both.
A probe added about 50 ms to a command on a link without delay, and 130 ms on one with a round trip of 80 ms. It also filled the disk of an SQLite catalog: where a command took the last pages, its user's reads got 503 until room was freed, as the cost above says.
The two tests that replace the one of the first read are as strict: they still require reads without a write after a command, and drop only the answer that was unsafe.
