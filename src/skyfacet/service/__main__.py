"""A node's API, as its supervisor starts it. The token comes from SKYFACET_TOKEN."""

import argparse
import os
from contextlib import suppress
from threading import Thread

from fastapi import FastAPI

from skyfacet.errors import SkyfacetError
from skyfacet.service.app import create_app
from skyfacet.service.limits import Limits
from skyfacet.service.server import serve_in_processes
from skyfacet.service.traffic import reset_shared_counts
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.identity import IdentifiedStore, open_cluster_store
from skyfacet.state.cluster.rules import own_rules
from skyfacet.system import allocator
from skyfacet.system.logs import NODE, log_to_stderr


def _read_marks_early(store: IdentifiedStore) -> None:
    """Read them before any user comes, by when the store may be away."""
    with suppress(SkyfacetError):
        store.require_tokens_current()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m skyfacet.service", description=__doc__)
    parser.add_argument("--catalog", required=True)
    parser.add_argument("--store", required=True)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--certificate", help="a PEM file, for TLS")
    parser.add_argument("--key")
    arguments = parser.parse_args()
    token = os.environ.get("SKYFACET_TOKEN")
    if not token:
        parser.error("set SKYFACET_TOKEN to the token that clients must show")
    log_to_stderr("INFO", "api")
    reset_shared_counts()
    own_rules()  # once for all the processes, and not during each one's first run
    allocator.keep_large_buffers(Limits().upload_bytes)

    def make_app() -> FastAPI:
        catalog = open_catalog(arguments.catalog)
        store = open_cluster_store(arguments.store, catalog, local_writes=True)
        Thread(target=_read_marks_early, args=[store], daemon=True).start()
        limits = Limits().shared_by(arguments.processes)
        urls = arguments.catalog, arguments.store
        start_secret = os.getenv("SKYFACET_START_SECRET")
        return create_app(catalog, store, token, limits, urls, start_secret, os.getenv(NODE, ""))

    tls = arguments.certificate, arguments.key
    serve_in_processes(make_app, arguments.host, arguments.port, arguments.processes, *tls)


if __name__ == "__main__":
    main()
