"""The seconds that one starved machine adds to an invert or a predict, with every answer checked.

The nodes are processes of this machine. All those of one node are stopped and resumed in turn, as
if other tenants had most of its cores. Each pass is timed undisturbed, and then with the starving
from a share of it on. A share of 0 starves the node for some seconds before the pass as well, as
an earlier step of a run would have found it. Each starved pass has a new cluster, which has not
met the slow node yet. Its image is compared with the undisturbed one, and its counts are checked.
"""

import argparse
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import psutil

from benchmarks import setting
from benchmarks.passes import KINDS, RepeatedPass
from skyfacet.api.schemas import CHECKPOINT_SECONDS, SimulationRecipe
from skyfacet.client import Client
from tests.faults.servers import signal_all

TURN_SECONDS = 0.005
"""For which the starved node runs at a time."""

EARLIER_SECONDS = 10.0
AIM = 0.3


@contextmanager
def starved(node: psutil.Process, slowness: float, delay: float) -> Iterator[None]:
    """Let a node's processes run for only one part in `slowness`, from `delay` seconds on."""
    ended = threading.Event()

    def take_turns() -> None:
        ended.wait(delay)
        processes = node.children(recursive=True)
        while not ended.is_set():
            signal_all(processes, signal.SIGSTOP)
            ended.wait((slowness - 1) * TURN_SECONDS)
            signal_all(processes, signal.SIGCONT)
            ended.wait(TURN_SECONDS)

    (thread := threading.Thread(target=take_turns)).start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def victim_of(client: Client) -> psutil.Process:
    """Facets go first to the first nodes by name, so this one has some."""
    followers = (each for each in client.nodes() if each.cores and not each.leader)
    return psutil.Process(min(followers, key=lambda each: each.name).pid)


def added_share(
    arguments: argparse.Namespace, recipe: SimulationRecipe, kind: str, share: float
) -> float:
    """Time a pass undisturbed and then starved, on a new cluster, and return what that adds."""
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        passes = RepeatedPass(client, recipe, kind, against_first=not arguments.direct)
        client.delete_run(passes.timed(CHECKPOINT_SECONDS)[0].id)  # which warms the workers up
        run, usual = passes.timed(CHECKPOINT_SECONDS)
        print(f"{kind}, undisturbed: {usual:.1f} s; {passes.verdict(run)}", flush=True)
        client.delete_run(run.id)
        with starved(victim_of(client), arguments.slowness, share * usual):
            time.sleep(0 if share else EARLIER_SECONDS)
            run, seconds = passes.timed(CHECKPOINT_SECONDS)
        added = seconds / usual - 1
        outcome = f"{seconds:.1f} s, {added:+.0%}{' MISSED' * (added > AIM)}"
        print(f"{kind}, starved from {share:.0%}: {outcome}; {passes.verdict(run)}", flush=True)
    return added


def main() -> None:
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--kinds", nargs="+", choices=KINDS, default=KINDS)
    add("--slowness", type=float, default=12, metavar="TIMES")
    add("--shares", nargs="+", type=float, default=(0, 0.1, 0.5, 0.85), help="of the pass")
    add("--direct", action="store_true", help="check images by a direct sum, which takes minutes")
    parser.set_defaults(nodes=8, cores_per_node=1)
    arguments = parser.parse_args()
    added = [
        added_share(arguments, recipe, kind, share)
        for recipe in setting.recipes(arguments)
        for kind in arguments.kinds
        for share in arguments.shares
    ]
    print(f"The most that was added is {max(added):.0%}, and the aim is {AIM:.0%}.")


if __name__ == "__main__":
    main()
