"""The cephx keyrings of a site, which stand in its folder of keys."""

import base64
import hashlib
import re
import secrets
import shutil
import struct
import subprocess
import uuid
from pathlib import Path

from skyfacet.errors import BadInputError
from skyfacet.network.certificates import Keys, write_private

USER = "skyfacet"

AES, AES256K = 1, 2
"""The kinds of key. Under the first alone, any key's holder can forge an administrator's ticket."""

SECRET_BYTES = {AES: 16, AES256K: 32}

CIPHERS = {
    "auth_allowed_ciphers": "aes,aes256k",
    "auth_service_cipher": "aes256k",
    "auth_preferred_cipher": "aes256k",
}
"""For the monitors' map. The administrator's keys stay of the kind that every release takes."""

_ADMINISTRATORS = {
    "mon.": {"mon": "allow *"},
    "client.admin": dict.fromkeys(("mon", "osd", "mgr"), "allow *"),
}


def admin_keyring(keys: Keys) -> Path:
    """The keys that found and administer the cluster. Only storage machines need them."""
    return keys.folder / "ceph-admin.keyring"


def node_keyring(keys: Keys) -> Path:
    """The key with which Skyfacet's nodes read and write their pools, and can do nothing else."""
    return keys.folder / "ceph.keyring"


def complete(keys: Keys) -> None:
    """Make whichever keyring is missing, and refuse one that is not whole."""
    if not admin_keyring(keys).exists():
        sections = (section(name, new_secret(), **caps) for name, caps in _ADMINISTRATORS.items())
        write_private(admin_keyring(keys), "".join(sections).encode())
    if not node_keyring(keys).exists():
        secret = new_secret(AES256K if has_sound_kind() else AES)
        write_private(node_keyring(keys), section(f"client.{USER}", secret).encode())
    client_keyring(keys)
    node_user(keys)


def has_sound_kind() -> bool:
    """Whether this machine has a release of Ceph that knows `AES256K`."""
    if not shutil.which("ceph-authtool"):
        return False
    usage = subprocess.run(["ceph-authtool", "--help"], capture_output=True, text=True)
    return "--key-type" in usage.stdout + usage.stderr


def is_node_key_sound(keys: Keys) -> bool:
    return base64.b64decode(first_secret(node_user(keys)))[0] == AES256K


def monitor_keyring(keys: Keys) -> str:
    """The key by which the monitors know each other, under its own name and the revoker's."""
    own = _section_of(keys, "mon.")
    return own + own.replace("[mon.]", f"[{revoker(keys)}]")


def first_secret(keyring: str) -> str:
    return re.findall(r"key = (\S+)", keyring)[0]


def revoker(keys: Keys) -> str:
    """The user that revokes all the others.

    A user in Ceph's database hides one of the same name in a monitor's keyring, even `mon.`. So
    this name is one that nobody could have foreseen who had only the earlier keys.
    """
    return "client.revoker-" + hashlib.sha256(_section_of(keys, "mon.").encode()).hexdigest()[:16]


def client_keyring(keys: Keys) -> str:
    """The part of the administrator's keyring with which commands are sent."""
    return _section_of(keys, "client.admin")


def node_user(keys: Keys) -> str:
    """The name and key of the nodes' user, without its capabilities."""
    return _whole_sections(node_keyring(keys), {f"client.{USER}": {}})[f"client.{USER}"]


def _section_of(keys: Keys, entity: str) -> str:
    return _whole_sections(admin_keyring(keys), _ADMINISTRATORS)[entity]


def _whole_sections(file: Path, grants: dict[str, dict[str, str]]) -> dict[str, str]:
    """Read each entity's section. A file that lacks a part must never pass for a new key."""
    parts = re.split(r"(?m)^(?=\[)", file.read_text(errors="replace"))
    sections = {name: "".join(e for e in parts if e.startswith(f"[{name}]")) for name in grants}
    for name, text in sections.items():
        lines = capabilities(**grants[name]).splitlines()
        found = re.search(r"key = (\S+)", text)
        has_lines = all(each.strip() in text for each in lines) and text.endswith("\n")
        if not (found and is_whole(found[1]) and has_lines):  # Ceph needs the last newline too
            raise BadInputError(f"{file} is cut short or damaged: copy the whole file there again.")
    return sections


def new_secret(kind: int = AES) -> str:
    return base64.b64encode(encode_secret(kind, secrets.token_bytes(SECRET_BYTES[kind]))).decode()


def encode_secret(kind: int, secret: bytes) -> bytes:
    """A key as Ceph encodes one: its kind, a time of creation, its length, and its bytes."""
    return struct.pack("<HIIH", kind, 0, 0, len(secret)) + secret


def is_whole(secret: str) -> bool:
    """Whether a key has all the bytes that one of its kind should."""
    try:
        encoded = base64.b64decode(secret, validate=True)
        kind, length = struct.unpack_from("<H8xH", encoded)
    except (ValueError, struct.error):
        return False
    return SECRET_BYTES.get(kind) == length == len(encoded) - 12


def section(entity: str, secret: str, **caps: str) -> str:
    return f"[{entity}]\n\tkey = {secret}\n" + capabilities(**caps)


def capabilities(**caps: str) -> str:
    return "".join(f'\tcaps {service} = "{grant}"\n' for service, grant in caps.items())


def first_cluster_id(keys: Keys) -> uuid.UUID:
    """An id on which the first monitors agree without talking to each other."""
    return uuid.UUID(bytes=hashlib.sha256(admin_keyring(keys).read_bytes()).digest()[:16])
