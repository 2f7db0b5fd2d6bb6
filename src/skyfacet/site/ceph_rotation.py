"""Taking a Ceph cluster back from whoever holds the site's old keys.

Each monitor reads its own key, `mon.`, from the site's folder whenever it starts, so that key is
replaced by a restart. With it, everything else is revoked: an administrator could read every other
key, add users and change settings. The daemons' launchers then fetch new keys. This goes through
the command `ceph`, which can ask each monitor for its sessions.
"""

import errno
import json
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from skyfacet.certificates import Keys
from skyfacet.errors import ConflictError, UnavailableError
from skyfacet.site import ceph_keys
from skyfacet.store.ceph import connect, mon_host

PATIENCE_SECONDS = 90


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

    def connected() -> list[str]:
        voters = ask("quorum_status")["quorum_names"]
        sessions = (each for name in voters for each in ask("tell", f"mon.{name}", "sessions"))
        names = (
            each["entity_name"]
            for each in sessions
            if each["authenticated"] and (each["con_type"], each["entity_name"]) != ("mon", "mon.")
        )
        return [name for name in names if name not in ("", ceph_keys.revoker(keys))]

    admin, deadline = ceph_keys.client_keyring(keys), time.monotonic() + PATIENCE_SECONDS
    if (known := users().get("client.admin")) and known in admin:
        return  # the keys are not new, so the administrator was refused for another reason
    # A session outlives its key, and could add a user again, until its monitor has restarted.
    while left := [*connected(), *users()]:
        if time.monotonic() > deadline:
            raise ConflictError(
                f"{left[0]} is still using Ceph with an old key: restart `serve` on every machine, "
                "and run this again."
            )
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda user: ask("auth", "rm", user), users()))
        time.sleep(1)
    for setting in ask("config", "dump"):  # the launchers keep none there
        who = "/".join(filter(None, (setting["section"], setting["mask"])))
        ask("config", "rm", who, setting["name"])
    ask("auth", "import", "--in-file=-", given=admin)


def _as_monitor(monitors: Sequence[str], keys: Keys, words: Sequence[str], given: str) -> Any:
    if not shutil.which("ceph"):
        raise UnavailableError(
            "Ceph refuses these keys: run this on one of the monitors' machines."
        )
    login = "--conf=/dev/null", "--auth-supported=cephx", f"--name={ceph_keys.revoker(keys)}"
    options = f"--mon-host={mon_host(monitors)}", "--connect-timeout=20", "--format=json"
    with _keyring(keys) as keyring:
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
