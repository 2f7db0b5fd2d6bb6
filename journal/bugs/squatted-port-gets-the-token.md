# A local stranger who took an API's port was sent the token

Scripts: `security/squatted-port-gets-the-token`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** The user `nobody` listened on an API's port before the API did, was sent the cluster's token, and deleted an
observation.

**Cause.** A port was reserved with SO_REUSEADDR, which lets any user listen there. Clients and pages also went on using the port
of a cluster that had stopped.

**Fix.** `up` and `node` hold each API's port for their whole life with SO_REUSEPORT alone, which the kernel shares only among one
user's sockets. A client that found its cluster in `SKYFACET_HOME` checks who holds the other end of each new connection before it
sends anything. A page, and the link of `skyfacet page`, hold the token only encrypted by a key that ends with `up`. Whoever names
a service by an `http://` URL still trusts what listens there, as SECURITY.md says, and needs TLS to do better.

**Test.** `tests/node/test_local_strangers.py::test_no_stranger_can_listen_on_the_port_of_an_api_that_is_down`, and the two tests
after it.

**Cost.** A page must sign in again after `skyfacet up` restarts, and `skyfacet page` needs the cluster to answer. There is a new
route, `GET /page-token`.

**Review.** An independent review found that a stranger who listened on the same port of IPv6 stopped every client of a running local cluster. The check also passed if it found no socket at all. It now requires the user's own socket (`test_a_stranger_on_the_same_port_of_ipv6_does_not_stop_a_client`). `test_server.py` reserves its port as a node now does, and asserts what it did before.
