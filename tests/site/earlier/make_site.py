"""Write the members' disks that `test_earlier_sites.py` starts from, with the installed code.

Each archive here was made by running this file in a checkout of the commit that names it. The site
has been restored once, and has committed since.
"""

import subprocess
import sys
import tarfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from skyfacet.site.description import Site
from skyfacet.state.backends import open_catalog


def command(folder: Path, verb: str, *words: object) -> list[str]:
    return list(
        map(str, [sys.executable, "-m", "skyfacet", "site", verb, folder / "site.toml", *words])
    )


@contextmanager
def serving(folder: Path, *options: str) -> Iterator[Site]:
    site = Site.read(folder / "site.toml")
    lines = (command(folder, "serve", host, folder / host, *options) for host in site.members)
    servers = list(map(subprocess.Popen, lines))
    try:
        deadline = time.monotonic() + 120
        while not all(member.has_quorum() for member in site.etcd):
            assert time.monotonic() < deadline, "The members have no quorum."
            time.sleep(0.2)
        yield site
    finally:
        for server in servers:
            server.terminate()
        for server in servers:
            server.wait()


if __name__ == "__main__":
    folder, network = Path(sys.argv[1]), sys.argv[2]
    folder.mkdir()
    hosts = [f"{network}.{number}" for number in (1, 2, 3)]
    (folder / "site.toml").write_text(f"members = {hosts}\netcd_port = 22379\n")
    subprocess.check_call(command(folder, "keys"))
    with serving(folder, "--bootstrap") as site:
        open_catalog(site.catalog).commit({}, {"receipts/before": b""})
        subprocess.check_call(command(folder, "backup", folder / "backup"))
    subprocess.check_call(
        command(folder, "restore", hosts[0], folder / hosts[0], folder / "backup")
    )
    with serving(folder):
        open_catalog(site.catalog).commit({}, {"receipts/since": b""})
        time.sleep(3)  # for the launchers to hear each other
    with tarfile.open(folder.with_suffix(".tar.xz"), "w:xz", preset=1) as archive:
        for name in ("site.toml", *(f"{host}/etcd/member" for host in hosts)):
            archive.add(
                folder / name, name, filter=lambda m: None if m.name.endswith(".tmp") else m
            )
