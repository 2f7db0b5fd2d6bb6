"""Become one server of a SeaweedFS cluster that keeps what it acknowledges through a power cut.

    python -m skyfacet.site.seaweed master|volume|gateway|prepare|repair --help

Addresses are HOST:PORT, and each server also listens on PORT + 10000 for gRPC. The process
turns into the server, so signals reach the server itself.

The S3 port takes TLS and signed requests. Every other port takes mutual TLS only.
"""

import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Annotated, NoReturn

import httpx
import tomli_w
import typer
from tenacity import retry, stop_after_delay, wait_fixed

from skyfacet.network.certificates import Keys
from skyfacet.node.tether import command_that_dies_with_parent
from skyfacet.site import seaweed_copies, seaweed_numbers
from skyfacet.site.seaweed_copies import Volume

WEED = shutil.which("weed", path=Path(sys.executable).parent) or "weed"

REPAIR_ROUNDS = 8
"""Each round of a repair adds or removes one copy of every volume that needs it."""

REBUILD_BYTES = 16 * 2**20
"""The free space that a volume server waits for, before it ends to have its indices rebuilt."""

Masters = Annotated[str, typer.Option(help="Every master's address, with commas between.")]
KeysFolder = Annotated[Path, typer.Option(help="Made by `skyfacet site keys`.")]
Copies = Annotated[int, typer.Option(min=1, help="Volume servers that hold each object.")]

patiently = retry(stop=stop_after_delay(30), wait=wait_fixed(1), reraise=True)
app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command()
def master(
    directory: Path,
    address: str,
    masters: Masters,
    keys: KeysFolder,
    volumes: Annotated[str, typer.Option(help="Every volume server's address, likewise.")],
    copies: Copies = 2,
    volume_mb: int = 1024,
) -> None:
    """Keep the map of volumes. Run one, or three to survive the loss of one."""
    # A gateway deletes a needle by its key alone. Keys that are counted on from a volume's highest
    # come again after a disk is rolled back, so these are made from the time.
    os.environ["WEED_MASTER_SEQUENCER_TYPE"] = "snowflake"
    arguments = (
        "master",
        *_listen(address),
        "-mdir=.",
        f"-peers={masters if ',' in masters else 'none'}",
        f"-defaultReplication={_replication(copies)}",
        f"-volumeSizeLimitMB={volume_mb}",
        "-electionTimeout=2s",
        "-telemetry=false",
    )
    state = directory / f"m{address.partition(':')[2]}"
    seaweed_numbers.count_on_from(0, state)  # which drops a snapshot that would stop a master
    highest = _highest_volume(directory, keys, arguments, volumes.split(","))
    seaweed_numbers.count_on_from(highest, state)
    _become(directory, keys, *arguments)


def _highest_volume(
    directory: Path, keys: Path, arguments: Sequence[str], servers: Sequence[str]
) -> int:
    """Ask every volume server, and until all have answered run a master that makes no volumes.

    A volume server does not start without a master. This one also lets the existing volumes be
    used. It has no pages but `/cluster/status`, so that a site's status waits for the real one.
    """
    command = command_that_dies_with_parent(
        [shutil.which(WEED) or WEED, "-logtostderr", *arguments, "-disableHttp"]
    )
    environment = os.environ | _security(keys) | {"WEED_MASTER_VOLUME_GROWTH_DISABLE": "true"}
    interim: subprocess.Popen[bytes] | None = None

    def keep_running() -> None:
        nonlocal interim
        interim = interim or subprocess.Popen(command, cwd=directory, env=environment)
        if interim.poll() is not None:
            sys.exit("The master has ended.")

    with seaweed_copies.client(Keys(keys), 5) as http:
        highest = seaweed_numbers.highest_in_use(http, servers, keep_running)
    if interim:
        interim.kill()
        interim.wait()
    return highest


@app.command()
def volume(
    directory: Path,
    address: str,
    masters: Masters,
    keys: KeysFolder,
    most_volumes: int = 0,
    # Lets a server run where writes cannot be made synchronous, as on a tmpfs. Any gain in speed
    # was not measured. It is off because a power cut could lose acknowledged objects, so turn it on
    # only in tests. See journal/audit.md.
    allow_unsynced: Annotated[bool, typer.Option(help="For tests, on any file system.")] = False,
) -> None:
    """Keep objects. By default it makes as many volumes as its disk has room for."""
    if not _sync_every_write(directory) and not allow_unsynced:
        sys.exit(f"`chattr +S` fails on {directory}: use a folder of your own, on ext4 or XFS.")
    _recover(directory)
    _end_when_an_index_fails(directory)
    # Without this, servers refuse to copy volumes from a loopback address.
    on_loopback = ["-volume.allowUntrustedRemoteEndpoints"] if address.startswith("127.") else []
    _become(
        directory,
        keys,
        "volume",
        *_listen(address),
        "-dir=.",
        f"-master={masters}",
        f"-max={most_volumes}",
        "-minFreeSpace=2GiB",
        "-preStopSeconds=0",
        *on_loopback,
    )


@app.command()
def gateway(
    directory: Path,
    address: str,
    masters: Masters,
    keys: KeysFolder,
    s3_port: Annotated[int, typer.Option()],
    etcd: Annotated[
        str, typer.Option(help="One member's address. Needed for several gateways.")
    ] = "",
) -> None:
    """Run a filer and its S3 gateway, which accepts the key in this process's AWS_* variables."""
    if not (os.environ.get("AWS_ACCESS_KEY_ID") and os.environ.get("AWS_SECRET_ACCESS_KEY")):
        sys.exit("Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or anyone could use the store.")
    durable = "_pragma=journal_mode(WAL)&_pragma=synchronous(FULL)&_pragma=busy_timeout(10000)"
    directory.mkdir(parents=True, exist_ok=True)
    tls = Keys(keys.absolute())
    in_etcd = {
        "enabled": True,
        "servers": etcd,
        "key_prefix": "seaweedfs.",
        "timeout": "3s",
        "tls_ca_file": str(tls.ca),
        "tls_client_crt_file": str(tls.certificate),
        "tls_client_key_file": str(tls.key),
    }
    in_sqlite = {"enabled": True, "dbFile": f"file:filer.db?{durable}"}
    names = {"etcd": in_etcd} if etcd else {"sqlite": in_sqlite}
    (directory / "filer.toml").write_text(tomli_w.dumps(names))
    _become(
        directory,
        keys,
        "filer",
        *_listen(address),
        f"-master={masters}",
        # Filers of one group route each key to an owner, so a paused one would stall them all.
        f"-filerGroup={_group(address)}",
        "-localSocket=filer.sock",
        "-s3",
        f"-s3.port={s3_port}",
        f"-s3.cert.file={tls.certificate}",
        f"-s3.key.file={tls.key}",
        "-s3.iam=false",
        "-s3.port.iceberg=0",
        "-s3.port.lance=0",
        "-s3.localSocket=s3.sock",
        "-s3.autoCreateBucket=false",  # so that nothing is written before `prepare` turns on fsync
    )


@app.command()
def prepare(
    bucket: str, gateways: list[str], masters: Masters, keys: KeysFolder, copies: Copies = 2
) -> None:
    """Turn on fsync and make the bucket. Name EVERY running gateway; later ones inherit it."""
    settings = f"-locationPrefix=/buckets/ -fsync -replication={_replication(copies)}"
    _shell(masters, keys, f"fs.configure {settings} -apply", filer=gateways[0])
    for address in gateways[1:]:
        # A filer reloads the shared settings only when it changes them itself.
        change = f"fs.configure -locationPrefix=/unused/{_group(address)}/ -fsync -apply"
        _shell(masters, keys, change, filer=address)
    listed = _shell(masters, keys, "s3.bucket.list", filer=gateways[0]).splitlines()
    if not any(line.split()[:1] == [bucket] for line in listed):
        _shell(masters, keys, f"s3.bucket.create -name {bucket}", filer=gateways[0])
    # The cleaner of empty folders races with puts into them.
    _shell(masters, keys, f"s3.bucket.allowEmptyFolders -name {bucket} -enable", filer=gateways[0])


@app.command()
def repair(gateway: str, masters: Masters, keys: KeysFolder, copies: Copies) -> dict[int, Volume]:
    """Restore every object's copies, after a volume server has lost or rolled back its disk."""
    # Left to itself, this deletes the smallest of too many copies, whatever only that one holds.
    add_volumes = "volume.fix.replication -doDelete=false -apply"
    # Bringing back a deleted object's bytes wastes space, but no key names them.
    add_needles = "volume.check.disk -slow -resurrectMissingNeedles -nonRepairThreshold=1 -apply"
    with suppress(RuntimeError):  # as when they choose a full disk
        _shell_once(masters, keys, "lock", add_volumes, add_needles, "unlock")
    # They also decline to mend a copy that is read-only or was ever vacuumed.
    servers = _volume_servers(masters, keys)
    # Before a copy is deleted the others are read, since they may share one flipped bit.
    survey = partial(patiently(seaweed_copies.survey), read_above=copies)
    with seaweed_copies.client(Keys(keys), 60) as http:
        volumes = survey(http, gateway, servers)
        changed = set(volumes)
        for _ in range(REPAIR_ROUNDS):
            steps = _next_steps(http, servers, {each: volumes[each] for each in changed}, copies)
            if not steps:
                break
            for number, step in steps.items():
                # Each is tried once, since a later try might meet other copies than were surveyed.
                if seaweed_copies.holdings(http, servers).get(number) == volumes[number].servers:
                    with suppress(RuntimeError):  # the next survey shows what came of it
                        _shell_once(masters, keys, "lock", step, "unlock")
            surveyed = survey(http, gateway, servers, only=steps)
            volumes = {each: volumes[each] for each in volumes.keys() - steps.keys()} | surveyed
            changed = set(surveyed)
    short = {n: each for n, each in volumes.items() if each.servers and len(each.whole) < copies}
    if split := sorted(number for number in short if not short[number].whole):
        raise RuntimeError(
            f"No one server gives all the objects of volumes {split}: empty no disk, and see "
            '"Replacing a volume server" in docs/storage.md.'
        )
    if short:
        raise RuntimeError(
            f"Volumes {sorted(short)} still lack a copy: add a volume server that has room, and "
            "repair again."
        )
    return volumes


def _next_steps(
    http: httpx.Client, servers: Sequence[str], volumes: Mapping[int, Volume], copies: int
) -> dict[int, str]:
    """Return a command for each volume that has too few whole copies, or one to spare."""
    steps = {}
    for number, volume in volumes.items():
        others = [server for server in servers if server not in volume.servers]
        if spare := volume.spare(copies):
            steps[number] = f"volume.delete -volumeId {number} -node {spare}"
        elif others and 0 < len(volume.whole) < copies:
            target = max(others, key=lambda server: seaweed_copies.free_bytes(http, server))
            places = f"-source {volume.whole[0]} -target {target}"
            steps[number] = f"volume.copy -volumeId {number} {places}"
    return steps


def _volume_servers(masters: str, keys: Path) -> list[str]:
    """Return the addresses of those that have joined."""
    listing = _shell(masters, keys, "volume.list -v 3")
    return sorted(set(re.findall(r"DataNode (\S+:\d+)", listing)))


def _sync_every_write(directory: Path) -> bool:
    """Have the kernel do it, for every file that is in the folder or will be made there.

    SeaweedFS syncs only when a gateway asks. One that starts while etcd is ailing, as after a
    power cut, fails to read its settings and never asks.
    """
    directory.mkdir(parents=True, exist_ok=True)
    chattr = shutil.which("chattr")
    return chattr is not None and subprocess.run([chattr, "-R", "+S", directory]).returncode == 0


def _recover(directory: Path) -> None:
    """Mend what a power cut caught half written."""
    for data in directory.glob("*.dat"):
        if data.stat().st_size == 0:  # made, but never written to
            for file in directory.glob(f"{data.stem}.*"):
                file.unlink()
    if any(directory.glob("*.dat")):
        # Rebuilds the indices. An error is a torn end, past all that was acknowledged.
        command = WEED, "fix", "-ignoreError", directory.absolute()
        errors = subprocess.run(command, cwd="/", check=True, stderr=subprocess.PIPE).stderr
        with suppress(OSError):  # the log may be on a full disk
            os.write(2, errors)
        if b"save to .idx" in errors:  # which it ignores too
            sys.exit(f"The indices in {directory} cannot be written: free some room on that disk.")


def _end_when_an_index_fails(directory: Path) -> None:
    """Leave a child that passes on this process's log, and ends it if it cannot write an index.

    SeaweedFS still acknowledges that object, which only its memory then lists. It would copy or
    compact the volume by the index. Only `_recover` mends that, at the next start.
    """
    server, (reading, writing) = os.getpid(), os.pipe()
    if os.fork():
        os.dup2(writing, 2)
        return

    def end_once_there_is_room() -> None:
        while shutil.disk_usage(directory).free < REBUILD_BYTES:  # it serves reads meanwhile
            time.sleep(1)
        if os.getppid() == server:
            os.kill(server, signal.SIGTERM)

    try:
        os.close(writing)
        for number in (signal.SIGINT, signal.SIGTERM):  # it ends with the log
            signal.signal(number, signal.SIG_IGN)
        ending = threading.Thread(target=end_once_there_is_room)
        for line in os.fdopen(reading, "rb"):
            # An error of another server is quoted with its URL.
            if not ending.ident and re.search(rb"write \S+\.idx: ", line) and b"://" not in line:
                line += b"An index has failed, so this server ends once its disk has room.\n"
                ending.start()
            with suppress(OSError):  # the log may be on the same disk
                os.write(2, line)
    finally:
        os._exit(0)


def _shell_once(masters: str, keys: Path, *commands: str, filer: str = "") -> str:
    result = subprocess.run(
        [WEED, "shell", f"-master={masters}", f"-filer={filer}"],
        input="\n".join(commands),
        cwd="/",  # since it takes its settings, those of TLS too, from files in the working folder
        env=os.environ | _security(keys),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(result.stdout)
    if result.returncode or "error:" in result.stdout:
        raise RuntimeError(f"weed shell failed at one of {commands}.")
    return result.stdout


_shell = patiently(_shell_once)


def _security(folder: Path) -> dict[str, str]:
    """SeaweedFS's security.toml, as the environment variables that stand for it."""
    keys = Keys(folder.absolute())
    files = {"CA": keys.ca, "CERT": keys.certificate, "KEY": keys.key}
    parts = "MASTER", "VOLUME", "FILER", "S3", "CLIENT"
    return {
        "WEED_GRPC_CA": str(keys.ca),
        "WEED_HTTPS_CLIENT_ENABLED": "true",
        **{
            f"WEED_{protocol}_{part}_{name}": str(path)
            for protocol in ("GRPC", "HTTPS")
            for part in parts
            for name, path in files.items()
        },
    }


def _group(address: str) -> str:
    return re.sub("[.:]", "-", address)


def _replication(copies: int) -> str:
    return f"00{copies - 1}"


def _listen(address: str) -> list[str]:
    """Return the flags for an address, and keep the server from listening anywhere else.

    Masters and filers also listen on 127.0.0.1 if they can, and there they ask for no certificate.
    So that port is bound here, without listening, by a socket that the server inherits.
    """
    host, port = address.split(":")
    if host not in ("127.0.0.1", "localhost"):
        blocker = socket.socket()
        blocker.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)  # our own servers may share
        blocker.bind(("127.0.0.1", int(port)))
        os.set_inheritable(blocker.detach(), True)
    return [f"-ip={host}", f"-port={port}"]


def _become(directory: Path, keys: Path, *arguments: str) -> NoReturn:
    environment = os.environ | _security(keys)
    directory.mkdir(parents=True, exist_ok=True)
    os.chdir(directory)
    os.execvpe(WEED, [WEED, "-logtostderr", *arguments], environment)


if __name__ == "__main__":
    os.umask(0o077)
    app()
