"""Which releases of etcd and Ceph a site can run.

The launchers read the servers' own files to prove a disk, so a release that is not known here could
make an old disk look current. docs/storage.md says which of these have been tested.
"""

import re
import subprocess
from dataclasses import dataclass

from skyfacet.errors import BadInputError

Release = tuple[int, ...]


@dataclass(frozen=True)
class Program:
    command: str
    package: str  # Debian's
    oldest: Release
    newest: Release
    question: str = "--version"

    def release(self) -> Release:
        """Return the installed release, to as many figures as `oldest` has.

        Raises:
            BadInputError: if there is none, or it is one that a site cannot run.
        """
        wanted = f"install {self.package} {_dotted(self.oldest)} to {_dotted(self.newest)}"
        try:
            done = subprocess.run([self.command, self.question], capture_output=True, text=True)
        except FileNotFoundError:
            raise BadInputError(f"This machine has no `{self.command}`: {wanted}.") from None
        found = re.search(r"version:? (\d+\.\d+\.\d+)", done.stdout, re.IGNORECASE)
        if not found:
            raise BadInputError(f"`{self.command} {self.question}` names no version: {wanted}.")
        release = tuple(map(int, found[1].split(".")))[: len(self.oldest)]
        if not self.oldest <= release <= self.newest:
            raise BadInputError(f"Skyfacet cannot run {self.command} {found[1]}: {wanted}.")
        return release


def _dotted(release: Release) -> str:
    return ".".join(map(str, release))


ETCD = Program("etcd", "etcd-server", (3, 4), (3, 7))
ETCDCTL = Program("etcdctl", "etcd-client", ETCD.oldest, ETCD.newest, "version")

PROGRAM_OF_ROLE = {"etcd": ETCD} | {
    role: Program(name, name, (16,), (20,))
    for role, name in {"monitor": "ceph-mon", "manager": "ceph-mgr", "osd": "ceph-osd"}.items()
}
