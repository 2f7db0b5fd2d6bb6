"""Taking back the settings of SeaweedFS that Skyfacet did not make.

They are kept in etcd, and so outlive the keys of whoever made them. The S3 key can give a bucket a
policy, an ACL, a lifecycle, a quota and more. The site's certificate can also add identities, and
rules for paths, such as a time to live. See journal/bugs/s3-thief-outlasts-new-keys.md.
"""

import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import httpx

from skyfacet.network.certificates import Keys
from skyfacet.site import seaweed
from skyfacet.site.seaweed_copies import IS_FOLDER, entries, files

_VERSIONING = "Seaweed-X-Amz-Versioning"
_PLAIN = {"Seaweed-X-Amz-Allow-Empty-Folders": "true"}
_RULES = "/etc/seaweedfs/filer.conf"


@seaweed.patiently
def remove_foreign_rules(http: httpx.Client, filer: str) -> None:
    """Delete the rules for paths if any says more than `seaweed.prepare`, which must follow."""
    answer = http.get(f"https://{filer}{_RULES}")
    if answer.status_code == httpx.codes.NOT_FOUND:
        return
    try:
        is_ours = all(map(_is_our_rule, answer.raise_for_status().json().get("locations", [])))
    except ValueError:
        is_ours = False
    if not is_ours:
        print("Removing SeaweedFS's rules for paths, since some are not Skyfacet's")
        http.delete(f"https://{filer}{_RULES}").raise_for_status()


def remove_identities(http: httpx.Client, filers: Sequence[str]) -> None:
    """Leave only the identity that each gateway has from its environment."""
    http.delete(f"https://{filers[0]}/etc/iam", params={"recursive": "true"}).raise_for_status()
    for filer in filers:  # a gateway reads them again only if its own filer changes something there
        nudge = f"https://{filer}/etc/iam/identities/reload"
        http.put(nudge, content=b"").raise_for_status()
        http.delete(nudge).raise_for_status()


def reset_buckets(http: httpx.Client, filers: Sequence[str], masters: str, keys: Keys) -> None:
    """Give every bucket the settings of a new one, and keep its objects.

    Objects that were written under versioning can be read only while it is on or suspended.
    """

    def write(name: str, attributes: Mapping[str, str]) -> None:
        with TemporaryDirectory() as scratch:
            (file := Path(scratch, "bucket.meta")).write_bytes(_saved_bucket(name, attributes))
            for filer in filers:  # each gateway remembers the settings
                seaweed._shell(masters, keys.folder, f"fs.meta.load {file}", filer=filer)

    filer = f"https://{filers[0]}"
    for bucket in list(entries(http, filer, "/buckets")):
        path = bucket["FullPath"]
        name = path.removeprefix("/buckets/")
        if name.startswith(".") or not bucket["Mode"] & IS_FOLDER:
            continue
        if _VERSIONING in (bucket["Extended"] or {}):
            write(name, _PLAIN | {_VERSIONING: "Suspended"})
            if any(".versions/" in each["FullPath"] for each in files(http, filer, path)):
                print(f"The bucket {name} has versions of objects, so versioning is only suspended")
                continue
        write(name, _PLAIN)


def _is_our_rule(rule: Mapping[str, Any]) -> bool:
    named = {name for name, value in rule.items() if value and value != "0"}
    prefix = rule.get("locationPrefix", "")
    is_our_path = prefix == "/buckets/" or prefix.startswith("/unused/")
    return is_our_path and named <= {"locationPrefix", "replication", "fsync"}


def _saved_bucket(name: str, attributes: Mapping[str, str]) -> bytes:
    """Return what `fs.meta.save` would write of a bucket: a length, and a protobuf `FullEntry`."""
    now = int(time.time())
    entry = _field(1, name.encode()) + _field(2, True)
    entry += _field(4, _field(2, now) + _field(3, IS_FOLDER | 0o777) + _field(6, now))
    for key, value in attributes.items():
        entry += _field(5, _field(1, key.encode()) + _field(2, value.encode()))
    message = _field(1, b"/buckets") + _field(2, entry)
    return len(message).to_bytes(4, "big") + message


def _field(number: int, value: int | bytes) -> bytes:
    if isinstance(value, int):
        return _varint(number << 3) + _varint(value)
    return _varint(number << 3 | 2) + _varint(len(value)) + value


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _varint(value >> 7)
