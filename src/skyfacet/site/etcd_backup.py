"""Backing up the catalog's etcd cluster, and making a new cluster from a backup.

A backup is an ordinary etcd snapshot. docs/runbook.md says what a restore means for the objects
in the store, and `skyfacet site backup|restore` are the commands.
"""

import os
import secrets
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile
from typing import NamedTuple

from skyfacet.catalog import delete_all
from skyfacet.catalog.etcd import EtcdCatalog
from skyfacet.errors import BadInputError, ConflictError, DamagedError, UnavailableError
from skyfacet.network.certificates import Authority, sync
from skyfacet.site import generations
from skyfacet.site.disks import Disk
from skyfacet.site.etcd import QUOTA_BYTES, Member
from skyfacet.site.releases import ETCDCTL
from skyfacet.site.seats import Seats
from skyfacet.state.cluster.identity import upgrade_catalog
from skyfacet.state.cluster.nodes import LEADER, LEASE, NODES, ROSTERS
from skyfacet.state.cluster.users import Users
from skyfacet.state.cluster.versions import has_earlier_format, is_format_1
from skyfacet.state.runs import Runs
from skyfacet.store.memory import MemoryStore

_START_SECONDS = 120.0
_DRAFT = "restoring-"
_HOST = "127.0.0.1"


def back_up(members: Sequence[Member], file: Path) -> None:
    """Save a snapshot that has every commit acknowledged before the call."""
    source = next((member for member in members if member.has_quorum()), None)
    if source is None:
        raise UnavailableError(
            "No etcd member has a quorum: start them, or back up a survivor with --from-disk."
        )
    keys, tool = source.keys, _tool_for_files()
    tls = f"--cacert={keys.ca}", f"--cert={keys.certificate}", f"--key={keys.key}"
    with TemporaryDirectory(dir=file.parent) as scratch:
        draft = Path(scratch, file.name)
        _run("etcdctl", f"--endpoints=https://{source.client}", *tls, "snapshot", "save", draft)
        _run(tool, "snapshot", "status", draft)  # checks the database's structure
        draft.replace(file)
    sync(file.parent)


def back_up_disk(directory: Path, file: Path, *, trust_disk: bool = False) -> None:
    """Save a snapshot of a stopped member's data folder, which is left as it is."""
    disk = Disk.of_etcd(directory)
    if not disk.has_data():
        raise DamagedError(f"{directory} holds no etcd log: give the folder that `serve` used.")
    if disk.record.condemned and not trust_disk:
        raise DamagedError(
            f"{directory} was found to be an old disk or a copy, so it may lack acknowledged "
            "commits: use another member's, or add --trust-disk if nothing newer is left."
        )
    with TemporaryDirectory(dir=file.parent) as scratch:
        earlier = shutil.ignore_patterns("replaced-*", "set-aside-*", f"{_DRAFT}*")
        copy = Path(shutil.copytree(directory, Path(scratch, "etcd"), ignore=earlier))
        with _alone(copy, "--force-new-cluster") as member:
            back_up([member], file)


class Restored(NamedTuple):
    generation: str  # which the site's file must now have
    admins: list[str]  # of the snapshot, some of whom may have lost that right since
    is_upgraded: bool  # from an earlier format, whose release will now refuse it


def restore(
    file: Path, directory: Path, index: int, members: Sequence[Member], generation: str = ""
) -> Restored:
    """Make member `index` the only one of a new cluster, which holds the snapshot.

    The others join it when they are started. What was in `directory` is kept there for good.
    `generation` is the one that the site's file has had until now.
    """
    me = members[index]
    if running := [member.host for member in members if member.testimony()]:
        raise ConflictError(f"Stop `serve` on {', '.join(running)} before restoring.")
    generation = generations.following(generation, Disk.of_etcd(directory).record.generation)
    directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory.mkdir(mode=0o700, exist_ok=True)
    with TemporaryDirectory(prefix=_DRAFT, dir=directory) as scratch:  # which may be a mount point
        draft = Path(scratch, "etcd")
        # A new token gives a new cluster id, by which clients of the old cluster are refused.
        token = f"--initial-cluster-token={secrets.token_hex(16)}"
        identity = me.identity([me.peer_url])
        _run(
            _tool_for_files(), "snapshot", "restore", file, f"--data-dir={draft}", token, *identity
        )
        with _alone(draft) as member:
            for alarm in member.call("maintenance/alarm").get("alarms", []):
                if alarm.get("alarm") == "NOSPACE":  # if it comes back, the nodes make room
                    member.call("maintenance/alarm", action="DEACTIVATE", **alarm)
            catalog = EtcdCatalog([member.client], "skyfacet", member.keys.client_context())
            seats = Seats(member.call, [me.peer_url])
            seats.tidy()  # the backup may be of an earlier restore that was never copied
            is_upgraded = _note_restore(catalog)
            seats.close_until_copied()
            admins = [user.name for user in Users(catalog).all() if user.admin]
        disk = Disk.of_etcd(draft)
        disk.note_restore(generation)
        disk.adopt(0)
        replaced = Disk.of_etcd(directory)
        for folder in (*replaced.predecessors(), *directory.glob(replaced.folder.name)):
            folder.rename(directory / f"replaced-{time.time_ns()}")
        disk.folder.rename(replaced.folder)
    for folder in (directory, directory.parent):
        sync(folder)
    disk = Disk.of_etcd(directory)
    disk.leave_voucher()
    if os.geteuid() == 0 and (owner := directory.parent.stat()).st_uid != 0:
        disk.give_to(owner.st_uid, owner.st_gid)
    return Restored(generation, admins, is_upgraded)


def _note_restore(catalog: EtcdCatalog) -> bool:
    """Make sure that no fence or token from before the restore is valid, and tell the runs.

    The store's marks cannot show them a restore in which the store goes back too.

    Returns:
        Whether that took an upgrade. Format 1 can only be converted, so its records are left alone.
    """
    delete_all(catalog, [LEADER, LEASE, *catalog.versions(NODES), *catalog.versions(ROSTERS)])
    if (is_earlier := has_earlier_format(catalog)) and is_format_1(catalog):
        return False
    is_upgraded = is_earlier and catalog.get("store") is not None
    upgrade_catalog(catalog)
    Users(catalog).revoke_all()
    Runs(catalog, MemoryStore()).warn_of_restore()
    return is_upgraded


@contextmanager
def _alone(directory: Path, *options: str) -> Iterator[Member]:
    """Run etcd on a scratch folder, at ports that no node knows and with keys that nobody trusts.

    While it replays its log it dials its earlier peers, who would take it for one of them.
    """
    keys = Authority.from_secret(secrets.token_bytes(32)).issue(directory.parent / "keys", [_HOST])
    with socket.create_server((_HOST, 0)) as a, socket.create_server((_HOST, 0)) as b:
        member = Member(_HOST, a.getsockname()[1], b.getsockname()[1], 0, keys)
    options = "--log-level=error", f"--quota-backend-bytes={2 * QUOTA_BYTES}", *options
    with (
        TemporaryFile() as words,  # which include a warning even when all goes well
        member.start(directory, [member.peer_url], *options, stderr=words) as server,
    ):
        try:
            deadline = time.monotonic() + _START_SECONDS
            while not member.has_quorum():
                if server.poll() is not None or time.monotonic() > deadline:
                    words.seek(0)
                    print(words.read().decode(errors="replace"), file=sys.stderr)
                    raise DamagedError("etcd cannot start from these data: see its words above.")
                time.sleep(0.1)
            yield member
        finally:
            server.terminate()


def _tool_for_files() -> str:
    """Name the program that checks and restores snapshots, which was etcdctl until etcd 3.5."""
    if ETCDCTL.release() < (3, 5):
        return "etcdctl"
    if not shutil.which("etcdutl"):
        raise BadInputError("This machine has no `etcdutl`: install it from the release of etcd.")
    return "etcdutl"


def _run(tool: str, *arguments: object) -> None:
    done = subprocess.run(
        [tool, *map(str, arguments)],
        env=os.environ | {"ETCDCTL_API": "3"},
        capture_output=True,
        text=True,
        umask=0o077,
    )
    if done.returncode:
        raise DamagedError(f"{tool} failed: {done.stderr.strip().splitlines()[-1]}")
