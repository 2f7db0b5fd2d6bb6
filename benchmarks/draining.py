"""What draining a node before it is stopped saves an invert, against killing it outright.

The node is killed at the same point of each pass, and is started again at once, as in an upgrade.
Checkpoints are further apart than the pass is long, so a kill loses all that its facets had.
"""

import signal
import time
from contextlib import suppress
from functools import partial
from itertools import product

from benchmarks import setting
from benchmarks.passes import RepeatedPass
from skyfacet.api.schemas import CHECKPOINT_SECONDS
from skyfacet.client import Client
from skyfacet.errors import UnavailableError
from tests.support.clusters import LocalCluster, signal_all, wait_for


def has_streamed(client: Client, run: str, share: float) -> bool:
    with suppress(UnavailableError):
        live = client.status(run).live
        return live is not None and live.streamed >= share
    return False


def stop(cluster: LocalCluster, client: Client, role: str, way: str) -> str:
    leader = cluster.leader().node
    node = next(name for name in cluster.nodes() if (name == leader) == (role == "leader"))
    began = time.monotonic()
    if way == "drain":
        client.drain(node)
        client.await_drain(node)
    seconds = time.monotonic() - began
    signal_all(cluster.processes(node), signal.SIGKILL)
    client.undrain(node)
    return f"stopped after {seconds:.1f} s"


def main() -> None:
    parser = setting.parser(__doc__)
    parser.add_argument("--at", type=float, default=0.5, metavar="SHARE", help="of the pass")
    arguments = parser.parse_args()
    for recipe, role in product(setting.recipes(arguments), ("worker", "leader")):
        for way in ("kill", "drain"):
            with (
                setting.scratch(arguments) as home,
                setting.local_service(arguments, home) as client,
            ):
                client.nodes()
                passes = RepeatedPass(client, recipe, "invert")
                began, run = time.monotonic(), passes.submit(CHECKPOINT_SECONDS)
                wait_for(partial(has_streamed, client, run, arguments.at), "the pass", 3600)
                struck = time.monotonic()
                outcome = stop(LocalCluster(home), client, role, way)
                status, ended = client.wait(run), time.monotonic()
                print(
                    f"{role} {way} at {struck - began:.1f} s: {outcome}, "
                    f"complete after {ended - struck:.1f} s; {passes.verdict(status)}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
