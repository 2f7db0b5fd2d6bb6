"""`skyfacet site`: the commands that set up and run the catalog and the store of a cluster."""

import os
import shutil
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from skyfacet.errors import BadInputError, DamagedError

if TYPE_CHECKING:
    from skyfacet.site.description import Site

TEMPLATES = Path(__file__).parents[1] / "site" / "templates"

commands = typer.Typer(help="Set up and run the catalog and the store of a cluster of machines.")


@commands.command()
def init(folder: Path) -> None:
    """Make FOLDER, with a site.toml to fill in, and files for systemd, Slurm and Prometheus."""
    if folder.exists() and any(folder.iterdir()):
        raise BadInputError(f"{folder} is not empty: name a new folder.")
    shutil.copytree(TEMPLATES, folder, dirs_exist_ok=True)
    file = folder / "site.toml"
    print(f"Name your machines in {file}, and then run `skyfacet site keys {file}`.")


@commands.command()
def keys(
    site: Path,
    authority: Annotated[
        Path | None, typer.Option(help="The authority's key. Default: authority.key beside SITE.")
    ] = None,
    days: Annotated[int, typer.Option(min=1, help="How long the certificate lasts.")] = 3650,
) -> None:
    """Make the site's certificate authority, certificate and secrets.

    Run it again to renew the certificate or to add a machine: the rest is kept.
    """
    os.umask(0o077)
    found, authority = _read(site), authority or site.with_name("authority.key")
    found.make_keys(authority, days)
    print(f"Copy {found.keys} to every machine, privately. No machine needs {authority}.")


@commands.command()
def serve(
    site: Path,
    host: str,
    directory: Path,
    # Makes a new, empty cluster, which no other start does. It is off so that lost disks are never
    # taken for a new site. Give it at the first start only. It has no gain to measure. See
    # journal/bugs/old-osd-disk-loses-data.md.
    bootstrap: Annotated[bool, typer.Option(help="Only at a new cluster's first start.")] = False,
    # Serves a disk that no witness can prove to be current, and so ends a wait for machines that
    # are gone. The time saved was not measured. It is off because an old disk undoes acknowledged
    # writes. Give it only as docs/runbook.md says, when nothing newer is left. See
    # journal/bugs/old-osd-disk-loses-data.md.
    trust_disk: Annotated[bool, typer.Option(help="Only as the runbook says.")] = False,
) -> None:
    """Keep HOST's servers running, with their data in DIRECTORY. They die with this process."""
    _open(site).serve(host, directory, bootstrap=bootstrap, trust_disk=trust_disk)


@commands.command()
def prepare(site: Path) -> None:
    """Make the store ready. Run once, after `serve` has started everywhere and before any node."""
    found = _open(site)
    if found.ceph:
        found.ceph.prepare(found.tls)


@commands.command()
def flags(site: Path) -> None:
    """Print the flags that tell `skyfacet node` where the catalog and the store are."""
    found = _read(site)
    store = [f"--store={found.ceph.url(found.tls)}"] if found.ceph else []
    print(f"--catalog={found.catalog}", *store)


@commands.command()
def status(site: Path) -> None:
    """Say how the catalog and the store are. Exits 0 only if one more machine may be stopped."""
    from skyfacet.site import layout

    found = _open(site)
    members = found.etcd
    voting = [member for member in members if member.has_quorum()]
    heard = {member: said for member in members if (said := member.testimony())}
    differing = [member for member in heard if heard[member].generation != found.generation]
    agreeing = [each for each in voting if each not in differing and each.counts_on(members)]
    for member in members:
        if member in differing:
            print(
                f'{member.host}: has generation "{heard[member].generation}", but {site} has '
                f'"{found.generation}"; copy the file of the last restore everywhere'
            )
        elif member in agreeing:
            print(f"{member.host}: votes")
        elif member in voting:
            print(f"{member.host}: votes, but its cluster's members are not those in {site}")
        elif member in heard and heard[member].waits:
            print(f"{member.host}: does not vote. {heard[member].waits}")
        elif member in heard:
            print(f"{member.host}: is starting, catching up or without a quorum; see its log")
        else:
            print(f"{member.host}: does not answer")
    problems = found.ceph.problems(found.tls) if found.ceph else []
    problems += found.ceph.waits(found.tls) if found.ceph and problems else []
    advice = found.ceph.advice(found.tls) if found.ceph else []
    advice += filter(None, [layout.lack_of_voters(found)])
    is_healthy = agreeing == members and not problems
    print(*problems, *advice, layout.survival(found, is_healthy), sep="\n")
    sys.exit(not is_healthy)


@commands.command()
def backup(
    site: Path,
    file: Path,
    from_disk: Annotated[
        Path | None,
        typer.Option(help="With no quorum: the DIRECTORY of a stopped `serve` on this machine."),
    ] = None,
    # Gets a backup from a disk that is known to be old. It is off because that backup lacks
    # acknowledged commits. Give it only if nothing newer is left. It has no gain to measure. See
    # journal/bugs/backup-reads-a-condemned-disk.md.
    trust_disk: Annotated[
        bool, typer.Option(help="With --from-disk: read it even if it is known to be old.")
    ] = False,
) -> None:
    """Save the catalog in FILE, while the site runs."""
    from skyfacet.site import etcd_backup

    found = _open(site)
    if from_disk:
        etcd_backup.back_up_disk(from_disk / "etcd", file, trust_disk=trust_disk)
    else:
        etcd_backup.back_up(found.etcd, file)
    print(f"Saved the catalog in {file}.")


@commands.command()
def restore(site: Path, host: str, directory: Path, file: Path) -> None:
    """Start the catalog again from the backup in FILE. Run on one member, with the site stopped.

    It writes a new generation into SITE, which you must then copy to every machine.
    """
    from skyfacet.site import etcd_backup, generations

    found = _open(site)
    if host not in found.members:
        raise BadInputError(f"{host} is not one of the members in {site}.")
    if not os.access(site.resolve().parent, os.W_OK):
        raise BadInputError(
            f"A restore must rewrite {site}: run it as root, or as that folder's owner."
        )
    place = directory.absolute() / "etcd", found.members.index(host)
    generation, admins, is_upgraded = etcd_backup.restore(
        file, *place, found.etcd, found.generation
    )
    generations.write_into(site, generation)
    print(
        f"Restored, as generation {generation}. Copy {site} to every machine, and then start "
        "`serve` on each, without --bootstrap or --trust-disk."
    )
    print(
        "Every user's tokens have been revoked. Their rights are as in the backup, whose admins "
        f"are: {', '.join(admins) or 'none'}. Repeat any later removal before you issue new "
        "tokens, as docs/runbook.md says."
    )
    if is_upgraded:
        print(
            "The backup is of an earlier version, and the restored catalog has been upgraded. "
            "To go back to that version, restore the backup again with its own command."
        )


@commands.command()
def convert(
    old_home: Annotated[
        Path | None, typer.Argument(help="Of `skyfacet up`. Its data go to SKYFACET_HOME.")
    ] = None,
    old_catalog: Annotated[str | None, typer.Option(help="Default: OLD_HOME's.")] = None,
    old_store: Annotated[str | None, typer.Option(help="Default: OLD_HOME's.")] = None,
    catalog: Annotated[str | None, typer.Option(help="Default: SKYFACET_HOME's.")] = None,
    store: Annotated[str | None, typer.Option(help="Default: SKYFACET_HOME's.")] = None,
) -> None:
    """Copy what commit 748e812 stored to a new catalog and store. The originals are only read."""
    from skyfacet.state.backends import open_catalog
    from skyfacet.system.machine import default_home, make_private_folder
    from skyfacet.upgrades import conversion

    os.umask(0o077)
    if old_home:
        old_catalog = old_catalog or f"sqlite://{old_home.absolute()}/catalog.sqlite"
        old_store = old_store or str(old_home.absolute() / "store")
    if not (old_catalog and old_store):
        raise BadInputError("Name the old home, or give both --old-catalog and --old-store.")
    if old_catalog.startswith("sqlite://") and not Path(old_catalog.partition("//")[2]).is_file():
        raise BadInputError(f"There is no catalog at {old_catalog}: name the old home.")
    if not (catalog and store):
        make_private_folder(default_home())
    new = open_catalog(catalog or f"sqlite://{default_home()}/catalog.sqlite")
    store = store or str(default_home() / "store")
    if lost := conversion.convert(open_catalog(old_catalog), old_store, new, store, print):
        raise DamagedError(f"All but {lost:,} are converted, so keep the originals: see above.")
    print("Converted. The old catalog and store are unchanged.")


def _read(path: Path) -> "Site":
    from skyfacet.site.description import Site  # slow to load, so not at every command's start

    return Site.read(path)


def _open(path: Path) -> "Site":
    from skyfacet.site.description import Site

    return Site.open(path)
