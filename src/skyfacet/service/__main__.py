"""One API process, as a node's supervisor starts it. The token comes from SKYFACET_TOKEN."""

import argparse
import logging
import os

from skyfacet.service.app import create_app
from skyfacet.service.server import make_server
from skyfacet.storage.backends import open_catalog, open_store


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m skyfacet.service", description=__doc__)
    parser.add_argument("--catalog", required=True)
    parser.add_argument("--store", required=True)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, required=True)
    arguments = parser.parse_args()
    token = os.environ.get("SKYFACET_TOKEN")
    if not token:
        parser.error("set SKYFACET_TOKEN to the token that clients must show")
    logging.basicConfig(format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    store = open_store(arguments.store, create=False)
    app = create_app(open_catalog(arguments.catalog), store, token)
    make_server(app, arguments.host, arguments.port).run()


if __name__ == "__main__":
    main()
