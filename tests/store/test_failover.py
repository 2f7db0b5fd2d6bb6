import gc
import weakref
from contextlib import suppress

import numpy as np

from skyfacet.errors import UnavailableError
from skyfacet.network.failover import Failover


def refuse(body: object) -> None:
    raise UnavailableError("The server is down.")


def send(body: object) -> None:
    with suppress(UnavailableError):
        Failover(["one", "another"], patience=0).repeat(lambda _: refuse(body))


def test_a_request_that_fails_does_not_keep_its_body_until_a_collection() -> None:
    body = np.zeros(10)
    remains = weakref.ref(body)
    gc.disable()
    try:
        send(body)
        del body
        assert remains() is None
    finally:
        gc.enable()
