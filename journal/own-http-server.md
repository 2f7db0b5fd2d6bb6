# The API's own HTTP server

**Problem.** The API subclassed uvicorn's private protocol, and [uvicorn 1.0 broke every upload](bugs/an-installed-wheel-never-ingests.md).
It did so for four things that ASGI does not offer:

- A fence asks the kernel whether the sender has closed its connection.
- An upload is read straight into its buffer.
- When there are too many connections, the user with the most loses some.
- A request's head, and what is read ahead of it, are bounded.

| option | verdict |
|---|---|
| Bound uvicorn below 1.0 | One line. But it rules out the fixes of the library that faces the network, and each 0.x release could break us too. |
| Wrap uvicorn's protocol as a plain `asyncio.Protocol` | Its constructor is still undocumented. Each piece of an upload would again be copied three times, and we could not see where a head ends. |
| Speak HTTP ourselves, with `httptools` and `uvloop` | Chosen. Both were already needed, and are used as documented. |

Neither of the first two was built. We already accepted connections and placed bodies ourselves, so uvicorn was left with little but writing answers.

**Design.** `service/protocol.py` gives each head to a new parser, which is llhttp in its strict mode. Bodies never pass through it, since each has a Content-Length
and the gatekeeper refuses any other. That saves the parser's copy of each upload. The next head is parsed only when the last answer is whole, so requests need no queue.
A connection that has sent a chunked body is never used again.

**What changed for clients.** A connection that is silent for 30 s before its first request, or within a head, is now closed too. Answers no longer name the server.

**Test.** `tests/service/test_protocol.py`, and every other test of the service.
