"""Starting nodes: `up` for a whole cluster on this machine, `node` for one of a real cluster."""

import os
import socket
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from skyfacet.data import quantities
from skyfacet.errors import BadInputError, DamagedError

if TYPE_CHECKING:
    from skyfacet.catalog import Catalog

_SMALLEST_CAP = 256 * 2**20

GridderMemory = Annotated[
    str | None,
    typer.Option(metavar="SIZE", help="Cap on each gridder, such as 900MB. Default: derived."),
]
FacetMemory = Annotated[
    str | None,
    typer.Option(metavar="SIZE", help="Cap on a node's facet worker. Default: derived."),
]
CacheSize = Annotated[
    str | None,
    typer.Option(
        metavar="SIZE",
        help="Of a node's cache of chunks from a remote store; 0 for none. Default: half its disk.",
    ),
]
CacheFolder = Annotated[
    Path | None,
    typer.Option(help="For that cache, on a fast local disk. Default: in the scratch folder."),
]
# Keeps tokens and data from those who can read the network. It is off because it needs a
# certificate, and `up` listens only on loopback. Turn it on for every node that other machines
# reach. Its cost to the API was not measured. See journal/security.md.
TlsCert = Annotated[
    Path | None, typer.Option(metavar="PEM", help="Serve the API by TLS, with this certificate.")
]
TlsKey = Annotated[Path | None, typer.Option(metavar="PEM", help="The certificate's key.")]
LogFormat = Annotated[
    Literal["text", "json"],
    typer.Option(envvar="SKYFACET_LOG_FORMAT", help="Of every process's log."),
]
_STORE_HELP = (
    "A folder that every node sees, ceph://HOST:PORT[,HOST:PORT...]/POOL?keyring=FILE, "
    "or s3://BUCKET[/PREFIX]?capacity=SIZE[&endpoint=URL[&ca=PEM]]."
)
_CATALOG_HELP = (
    "etcd://HOST:PORT[,HOST:PORT...][/NAMESPACE][?ca=PEM&cert=PEM&key=PEM], "
    "or sqlite:///PATH on one machine."
)


def up(
    nodes: Annotated[int, typer.Option(min=1, help="How many nodes to start.")] = 4,
    cores_per_node: Annotated[
        int | None, typer.Option(min=1, help="Default: this machine's, shared out.")
    ] = None,
    port: Annotated[
        int | None, typer.Option(min=1, max=65535, help="Of the first node's API.")
    ] = None,
    gridder_memory: GridderMemory = None,
    facet_memory: FacetMemory = None,
    store: Annotated[str | None, typer.Option(help=_STORE_HELP)] = None,
    catalog: Annotated[str | None, typer.Option(help=_CATALOG_HELP)] = None,
    tls_cert: TlsCert = None,
    tls_key: TlsKey = None,
    log_format: LogFormat = "text",
    cache_size: CacheSize = None,
    cache_folder: CacheFolder = None,
) -> None:
    """Run a whole cluster on this machine, in SKYFACET_HOME, until Ctrl-C."""
    _start_no_blas_threads()
    from skyfacet.node.local import LocalSettings, run_local
    from skyfacet.node.tls import Tls
    from skyfacet.system.logs import FORMAT, log_to_stderr
    from skyfacet.system.machine import default_home

    os.environ[FORMAT] = log_format
    _set_up_cache(cache_size, cache_folder)
    log_to_stderr("WARNING", "up")
    caps, tls = (_bytes(gridder_memory), _bytes(facet_memory)), Tls.checked(tls_cert, tls_key)
    settings = LocalSettings(nodes, cores_per_node, port, *caps, store, catalog, tls)
    run_local(default_home(), settings, lambda urls: _announce_cluster(urls[0]))


def _announce_cluster(url: str) -> None:
    hint = f"The page is at {url}/, and `skyfacet page` prints a link that signs you in."
    print(f"ready {url}\n{hint}", flush=True)


def page() -> None:
    """Print a link that opens the web page as you. It holds your token, so keep it secret."""
    from urllib.parse import quote

    from skyfacet.client import Client

    with Client() as client:
        answer = client.connection.request("GET", "/page-token")
    print(f"{answer.url.join('/')}#token={quote(answer.json()['token'], safe='')}")


def scrub(
    catalog: Annotated[str, typer.Option(help=_CATALOG_HELP)],
    store: Annotated[str, typer.Option(help=_STORE_HELP)],
    # Finds damaged objects, and not only missing ones. It is off because one machine must then read
    # the whole store, which was not timed. Turn it on after trouble with a disk, and now and then
    # for a store that does not check itself. See journal/bugs/scrub-misses-objects.md.
    read_all: Annotated[bool, typer.Option(help="Also check every byte's checksum.")] = False,
    # Lets a cluster work again with an old copy of its store. It is off because all that was stored
    # since the copy is then given up. Give it only when a lost store has been restored. It has no
    # gain to measure. See journal/bugs/old-copy-of-the-store-takes-data.md.
    trust_store: Annotated[
        bool, typer.Option(help="First take this old copy for the store, which has been lost.")
    ] = False,
) -> None:
    """Check that the store has every object that the catalog names. Give it a node's URLs."""
    from skyfacet.state.cluster.identity import open_cluster_store, open_store_to_read
    from skyfacet.state.cluster.versions import has_earlier_format
    from skyfacet.state.upkeep.scrub import scrub

    opened = _open_used_catalog(catalog)
    if trust_store:
        is_upgrade = has_earlier_format(opened)
        open_cluster_store(store, opened).mark(trust=True)
        print("The store is trusted, and every user's tokens are revoked, so issue new ones.")
        if is_upgrade:
            print("That has upgraded the catalog: start only nodes of this version.")
    found = scrub(opened, open_store_to_read(store, opened), read_all, print)
    checked = f"{found.checked:,} observations, models and runs"
    if found.damaged:
        raise DamagedError(f"{found.damaged:,} of {checked} are damaged: see above.")
    print(f"All {checked} are whole.")


def copy(
    catalog: Annotated[str, typer.Option(help=_CATALOG_HELP)],
    store: Annotated[str, typer.Option(help=_STORE_HELP)],
    names: Annotated[
        list[str] | None, typer.Argument(help="Observations, models and runs. Default: all.")
    ] = None,
    to: Annotated[str | None, typer.Option(help="Back up to this folder, or store's URL.")] = None,
    from_: Annotated[
        str | None, typer.Option("--from", help="Mend or restore the store from this backup.")
    ] = None,
) -> None:
    """Copy the store's objects to a backup, or back. Only what is lost or damaged is written."""
    from skyfacet.state.backends import open_store
    from skyfacet.state.cluster.identity import open_store_to_read
    from skyfacet.state.upkeep.copying import copy_store

    os.umask(0o077)
    opened = _open_used_catalog(catalog)
    if to and not from_:
        current = open_store_to_read(store, opened)
        count, damaged = copy_store(opened, current, open_store(to), print, names or ())
    elif from_ and not to:
        backup, target = open_store(from_, create=False), open_store(store, create=False)
        count, damaged = copy_store(opened, backup, target, print, names or (), mends=True)
    else:
        raise BadInputError("Give either --to or --from.")
    copied = f"{count:,} observations, models and runs"
    if damaged:
        raise DamagedError(f"{damaged:,} of {copied} lack what neither store has: see above.")
    print(f"All {copied} are whole in {to or 'the store'}.")


def _open_used_catalog(url: str) -> "Catalog":
    from skyfacet.state.backends import open_catalog

    opened = open_catalog(url)
    if opened.get("store") is None:  # opening the store would bind it to this catalog
        raise BadInputError("No node has used that catalog: give the URLs that the nodes have.")
    return opened


def node(
    catalog: Annotated[str, typer.Option(help=_CATALOG_HELP)],
    store: Annotated[str, typer.Option(help=_STORE_HELP)],
    name: Annotated[str | None, typer.Option(help="Unique. Default: the host's name.")] = None,
    host: Annotated[
        str | None,
        typer.Option(help="The address that others use. Default: the one towards the catalog."),
    ] = None,
    rack: Annotated[
        str | None, typer.Option(help="Its machine's rack. The leader's standbys are in others.")
    ] = None,
    port_base: Annotated[
        int, typer.Option(help="The node listens on ports from here to here + cores + 19.")
    ] = 7400,
    port: Annotated[
        int | None, typer.Option(min=1, max=65535, help="Of the API. Default: the port base.")
    ] = None,
    scratch: Annotated[
        Path | None, typer.Option(help="For logs and sockets. Default: SKYFACET_HOME/nodes/NAME.")
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=0, help="For workers; 0 for none. Default: all.")
    ] = None,
    memory: Annotated[
        str | None, typer.Option(metavar="SIZE", help="For the whole node. Default: all.")
    ] = None,
    gridder_memory: GridderMemory = None,
    facet_memory: FacetMemory = None,
    cache_size: CacheSize = None,
    cache_folder: CacheFolder = None,
    api: Annotated[bool, typer.Option(help="Serve the HTTP API.")] = True,
    lead: Annotated[bool, typer.Option(help="Stand for election as leader.")] = True,
    tls_cert: TlsCert = None,
    tls_key: TlsKey = None,
    log_format: LogFormat = "text",
) -> None:
    """Run one node of a real cluster, until Ctrl-C.

    Give every node the same SKYFACET_TOKEN and SKYFACET_ENGINE_SECRET.
    """
    _start_no_blas_threads()
    from skyfacet.network.certificates import Keys
    from skyfacet.node.settings import NodeSettings, Ports
    from skyfacet.node.supervisor import run_node
    from skyfacet.node.tls import Tls
    from skyfacet.site import secrets_file
    from skyfacet.system import machine
    from skyfacet.system.logs import FORMAT
    from skyfacet.system.machine import default_home

    if tls_key:  # beside which a site keeps the secrets that are now in the environment
        secrets_file.require_whole(Keys(tls_key.parent))
    os.environ[FORMAT] = log_format
    _set_up_cache(cache_size, cache_folder)
    name = name or socket.gethostname().split(".")[0]
    cores = machine.usable_cores() if cores is None else cores
    gridder_cap, facet_cap = machine.memory_caps(
        _bytes(memory) or machine.usable_memory(),
        cores,
        _bytes(gridder_memory),
        _bytes(facet_memory),
    )
    run_node(
        NodeSettings(
            name=name,
            catalog=catalog,
            store=store,
            scratch=str(scratch or default_home() / "nodes" / name),
            host=machine.own_address(host, catalog),
            api_port=(port or port_base) if api else None,
            ports=Ports.above(port_base, cores),
            cores=cores,
            gridder_memory=gridder_cap,
            facet_memory=facet_cap,
            may_lead=lead,
            rack=rack,
            tls=Tls.checked(tls_cert, tls_key, host),
        )
    )


def _start_no_blas_threads() -> None:
    """Keep NumPy from starting a spinning BLAS thread for each core, in a process that
    needs none.
    """
    from skyfacet.node.processes import ONE_BLAS_THREAD

    os.environ.update(ONE_BLAS_THREAD)


def _set_up_cache(size: str | None, folder: Path | None) -> None:
    """Gridders inherit these settings in their environment."""
    from skyfacet.store.cache import BYTES_VARIABLE, FOLDER_VARIABLE

    os.environ[BYTES_VARIABLE] = str(quantities.byte_size(size)) if size else ""
    os.environ[FOLDER_VARIABLE] = str(folder.absolute()) if folder else ""


def _bytes(size: str | None) -> int | None:
    if size is None:
        return None
    count = quantities.byte_size(size)
    if count < _SMALLEST_CAP:
        raise BadInputError(f"Give a memory cap of 256MiB or more, such as 900MB, not {size!r}.")
    return count
