"""Taking a Ceph cluster back from whoever holds the site's old keys.

Each monitor reads its own key, `mon.`, from the site's folder whenever it starts. If that is new,
it first replaces every other secret by one that nobody is told (`ceph_rekeying`). With the
monitors' key, `prepare` then removes the users and the settings, which a thief may have changed,
and admits the new administrator. The daemons' launchers fetch new keys after that.
"""

import errno
import json
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from skyfacet.errors import ConflictError, UnavailableError
from skyfacet.network.certificates import Keys
from skyfacet.site import ceph_keys
from skyfacet.store.ceph import connect, mon_host


def is_needed(monitors: Sequence[str], keys: Keys) -> bool:
    """Whether Ceph has yet to admit this administrator. Raises `OSError` if it has no quorum.

    Trying to log in would not tell: while any monitor is away, a refusal looks like silence.
    """
    with _keyring(keys) as keyring:
        session = connect(monitors, ceph_keys.revoker(keys).removeprefix("client."), keyring, 3)
    session.close_when_unused()
    users, admin = session.monitor_command("auth ls"), ceph_keys.client_keyring(keys)
    known = (each["key"] for each in users.get("auth_dump", []) if each["entity"] == "client.admin")
    return not any(key in admin for key in known)


def replace_every_key(monitors: Sequence[str], keys: Keys) -> None:
    """Revoke all that Ceph knows, and admit the new administrator. It is safe to run again."""

    def ask(*words: str, given: str = "") -> Any:
        return _as_monitor(monitors, keys, words, given)

    def users() -> dict[str, str]:
        return {each["entity"]: each["key"] for each in ask("auth", "ls").get("auth_dump", [])}

    admin, known = ceph_keys.client_keyring(keys), users()
    if "client.admin" in known and known["client.admin"] in admin:
        return  # the keys are not new, so the administrator was refused for another reason
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda user: ask("auth", "rm", user), known))
    for setting in ask("config", "dump"):  # the launchers keep none there
        who = "/".join(filter(None, (setting["section"], setting["mask"])))
        ask("config", "rm", who, setting["name"])
    ask("auth", "import", "--in-file=-", given=admin)


def _as_monitor(monitors: Sequence[str], keys: Keys, words: Sequence[str], given: str) -> Any:
    if not shutil.which("ceph"):
        raise UnavailableError(
            "Ceph refuses these keys: run this on one of the monitors' machines."
        )
    options = f"--mon-host={mon_host(monitors)}", "--connect-timeout=20", "--format=json"
    with _keyring(keys) as keyring, NamedTemporaryFile("w") as settings:
        # In a file, Ceph passes over a setting that its release does not have.
        cephx = "auth_client_required = cephx", "auth_supported = cephx"
        print("[global]", *cephx, sep="\n", file=settings, flush=True)
        login = f"--conf={settings.name}", f"--name={ceph_keys.revoker(keys)}"
        command = ["ceph", *login, f"--keyring={keyring}", *options, *words]
        done = subprocess.run(command, input=given, capture_output=True, text=True)
    if done.returncode == errno.EACCES:
        raise ConflictError(
            "Ceph's monitors have other keys than this machine: give every machine the same, and "
            "restart `serve` on them all."
        )
    if done.returncode:
        raise OSError(done.returncode, done.stderr.strip())
    return json.loads(done.stdout) if done.stdout.strip() else None


@contextmanager
def _keyring(keys: Keys) -> Iterator[Path]:
    with NamedTemporaryFile("w") as file:
        print(ceph_keys.monitor_keyring(keys), file=file, flush=True)
        yield Path(file.name)
