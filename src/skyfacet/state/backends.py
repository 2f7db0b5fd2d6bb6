"""Stores and catalogs by URL. Every worker imports this, so a backend is loaded only if used."""

import os
import ssl
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from skyfacet.catalog import Catalog
from skyfacet.data.quantities import byte_size
from skyfacet.errors import BadInputError
from skyfacet.store import Store
from skyfacet.store.hedged import HedgedStore

NODE_CATALOG, NODE_STORE = "SKYFACET_NODE_CATALOG", "SKYFACET_NODE_STORE"
"""The variables in which a node gives its workers the URLs that it was started with."""


def open_store(
    url: str | os.PathLike[str],
    create: bool = True,
    cache_puts: bool = True,
    local_writes: bool = False,
) -> Store:
    """Open a store by its URL, which has one of these forms:

        /path, or file:///path
        ceph://monitor:port[,more]/pool[/prefix]?keyring=FILE[&user=NAME]
        s3://bucket[/prefix][?endpoint=https://host:port[,more][&ca=PEM]][&capacity=SIZE]

    Without `cache_puts` it is opened for a gridder, which writes much and has no use for it. A
    folder then writes past the page cache, and a remote store does not send a large put twice.
    With `local_writes`, Ceph keeps the first copy of what is put on this machine, if it can.
    A cluster's processes use `identity.open_cluster_store`, which checks that it is the right one.
    """
    url = os.fspath(url)
    scheme, separator, rest = url.partition("://")
    if url and (not separator or (scheme == "file" and rest.startswith("/"))):
        from skyfacet.store.directory import DirectoryStore

        return DirectoryStore(Path(rest or url), create, cache_puts)
    if scheme == "ceph":
        return _open_ceph(url, local_writes, not cache_puts)
    if scheme == "s3":
        from skyfacet.store.s3 import S3Store

        parts = urlsplit(url)
        options = dict(parse_qsl(parts.query))
        endpoints = options.pop("endpoint").split(",") if "endpoint" in options else []
        ca = _require_readable(options.pop("ca")) if "ca" in options else None
        capacity = byte_size(options.pop("capacity")) if "capacity" in options else None
        usable = all(endpoint.startswith(("http://", "https://")) for endpoint in endpoints)
        if parts.netloc and usable and not options:
            store = S3Store(
                parts.netloc, parts.path.strip("/"), endpoints, ca=ca, capacity=capacity
            )
            return HedgedStore(store, store.alternative(), streams=not cache_puts)
    raise BadInputError(
        "Give the store as a folder, as ceph://host:port/pool?keyring=FILE or as "
        f"s3://bucket/prefix?endpoint=http://host:port, not {url!r}."
    )


def _open_ceph(url: str, local_writes: bool, streams: bool) -> Store:
    from skyfacet.store.ceph import CephStore

    place, _, query = url.removeprefix("ceph://").partition("?")
    addresses, pool, prefix, *_ = *place.split("/", 2), "", ""
    monitors, options = addresses.split(","), {"user": "skyfacet"} | dict(parse_qsl(query))
    have_ports = all(monitor.rpartition(":")[2].isdigit() for monitor in monitors)
    if not (have_ports and pool and options.keys() == {"user", "keyring"}):
        raise BadInputError(
            f"Give a Ceph store as ceph://host:port,host:port/pool?keyring=FILE, not {url!r}."
        )
    keyring = _require_readable(options["keyring"])
    store = CephStore(monitors, pool, prefix.strip("/"), options["user"], keyring, local_writes)
    return HedgedStore(store, store.alternative(), streams)


def open_catalog(url: str) -> Catalog:
    """Open a catalog by its URL.

    It is sqlite:///path, etcd://host:port[,host:port...][/namespace], or unix:///path of a socket.

    An etcd that takes TLS is named with ?ca=PEM, and one that takes mutual TLS with
    ?ca=PEM&cert=PEM&key=PEM.
    """
    scheme, _, rest = url.partition("://")
    if scheme == "sqlite" and rest.startswith("/"):
        from skyfacet.catalog.sqlite import SqliteCatalog

        return SqliteCatalog(Path(rest))
    if scheme == "unix" and rest.startswith("/"):
        from skyfacet.catalog.socket_client import SocketCatalog

        return SocketCatalog(Path(rest))
    if scheme == "etcd":
        from skyfacet.catalog.etcd import EtcdCatalog

        place, _, query = rest.partition("?")
        addresses, _, namespace = place.partition("/")
        members = addresses.split(",")
        if all(member.rpartition(":")[2].isdigit() for member in members):
            return EtcdCatalog(members, namespace.strip("/") or "skyfacet", _tls(query))
    raise BadInputError(
        f"Give the catalog as sqlite:///absolute/path or etcd://host:port,host:port, not {url!r}."
    )


def _tls(query: str) -> ssl.SSLContext | None:
    """Build the TLS settings that the query of a catalog's URL asks for, or None if it has none."""
    if not query:
        return None
    files = {name: _require_readable(path) for name, path in parse_qsl(query)}
    if files.keys() not in ({"ca"}, {"ca", "cert", "key"}):
        raise BadInputError(f"End the catalog's URL with ?ca=PEM&cert=PEM&key=PEM, not ?{query}.")
    try:
        context = ssl.create_default_context(cafile=files["ca"])
        if "cert" in files:
            context.load_cert_chain(files["cert"], files["key"], password="")
    except ssl.SSLError:
        raise BadInputError(
            f"Give PEM certificates and an unencrypted key that matches, not {query}."
        ) from None
    return context


def _require_readable(path: str) -> Path:
    if not (Path(path).is_file() and os.access(path, os.R_OK)):
        raise BadInputError(f"Cannot read {path}: copy the site's keys to this machine.")
    return Path(path)
