"""The coordinator's process, as the leading node's supervisor starts it."""

import argparse
import asyncio
import gc
import logging
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from skyfacet.coordinator.loop import OBJECTS_BETWEEN_COLLECTIONS, Coordinator
from skyfacet.coordinator.passes.base import retry_until_available
from skyfacet.runtime.ray import RayRuntime
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.identity import establish_store, open_cluster_store
from skyfacet.state.cluster.rules import own_rules
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import (
    DeposedError,
)
from skyfacet.system.logs import log_to_stderr

log = logging.getLogger("skyfacet.coordinator")


def main() -> None:
    parser = argparse.ArgumentParser(description="Started by the leading node's supervisor.")
    for name in ("catalog", "store", "engine", "host", "node", "folder"):
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--fence", type=int, required=True, help="the version of `leader`")
    parser.add_argument("--heartbeat", type=Path, help="a file to touch while the loop runs")
    flags = parser.parse_args()
    log_to_stderr("INFO", "coordinator")
    gc.set_threshold(OBJECTS_BETWEEN_COLLECTIONS)
    with _ending_the_process(flags.node):
        catalog = open_catalog(flags.catalog)
        runs = Runs(catalog, open_cluster_store(flags.store, catalog))
        identity = asyncio.run(retry_until_available(establish_store, flags.store, catalog))
        runtime = RayRuntime(flags.store, identity, flags.fence)
        coordinator = Coordinator(runs, runtime, flags.node, flags.fence, flags.heartbeat)
        loop = threading.Thread(target=_coordinate, args=(coordinator, flags.node), daemon=True)
        loop.start()
        threading.Thread(target=own_rules, daemon=True).start()  # or the first run waits for it
        runtime.attach(flags.engine, flags.host, flags.folder)  # which wants the main thread
        loop.join()


def _coordinate(coordinator: Coordinator, node: str) -> None:
    with _ending_the_process(node):
        asyncio.new_event_loop().run_until_complete(coordinator.run())


@contextmanager
def _ending_the_process(node: str) -> Iterator[None]:
    try:
        yield
    except* DeposedError:
        log.info("The coordinator on %s has been deposed", node)
    except* Exception:
        log.exception("The coordinator on %s failed", node)
    finally:
        os._exit(1)  # without waiting for threads that are stuck in an outage


if __name__ == "__main__":
    main()
