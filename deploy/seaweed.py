"""Become one server of a SeaweedFS cluster that keeps what it acknowledges through a power cut.

    python -m deploy.seaweed master|volume|gateway|prepare|repair --help

Addresses are HOST:PORT, and each server also listens on PORT + 10000 for gRPC. The process
turns into the server, so signals reach the server itself.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Annotated, NoReturn

import typer
from tenacity import retry, stop_after_delay, wait_fixed

WEED = shutil.which("weed", path=Path(sys.executable).parent) or "weed"

Masters = Annotated[str, typer.Option(help="Every master's address, with commas between.")]
Copies = Annotated[int, typer.Option(min=1, help="Volume servers that hold each object.")]

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command()
def master(
    directory: Path, address: str, masters: Masters, copies: Copies = 2, volume_mb: int = 4096
) -> None:
    """Keep the map of volumes. Run one, or three to survive the loss of one."""
    _become(
        directory,
        "master",
        *_listen(address),
        "-mdir=.",
        f"-peers={masters if ',' in masters else 'none'}",
        f"-defaultReplication={_replication(copies)}",
        f"-volumeSizeLimitMB={volume_mb}",
        "-electionTimeout=2s",
        "-telemetry=false",
    )


@app.command()
def volume(directory: Path, address: str, masters: Masters, most_volumes: int = 0) -> None:
    """Keep objects. By default it makes as many volumes as its disk has room for."""
    if any(directory.glob("*.dat")):
        # Only the data files are synced, so a power cut may have left their indices short.
        subprocess.run([WEED, "fix", directory], check=True)
    _become(
        directory,
        "volume",
        *_listen(address),
        "-dir=.",
        f"-master={masters}",
        f"-max={most_volumes}",
        "-minFreeSpace=2GiB",
        "-preStopSeconds=0",
    )


@app.command()
def gateway(
    directory: Path,
    address: str,
    masters: Masters,
    s3_port: Annotated[int, typer.Option()],
    etcd: Annotated[
        str, typer.Option(help="Members' addresses. Needed for several gateways.")
    ] = "",
) -> None:
    """Run a filer and its S3 gateway, which accepts the key in this process's AWS_* variables."""
    if not (os.environ.get("AWS_ACCESS_KEY_ID") and os.environ.get("AWS_SECRET_ACCESS_KEY")):
        sys.exit("Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or anyone could use the store.")
    durable = "_pragma=journal_mode(WAL)&_pragma=synchronous(FULL)&_pragma=busy_timeout(10000)"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "filer.toml").write_text(
        f'[etcd]\nenabled = true\nservers = "{etcd}"\nkey_prefix = "seaweedfs."\ntimeout = "3s"\n'
        if etcd
        else f'[sqlite]\nenabled = true\ndbFile = "file:filer.db?{durable}"\n'
    )
    _become(
        directory,
        "filer",
        *_listen(address),
        f"-master={masters}",
        "-localSocket=filer.sock",
        "-s3",
        f"-s3.port={s3_port}",
        "-s3.port.iceberg=0",
        "-s3.port.lance=0",
        "-s3.localSocket=s3.sock",
        "-s3.autoCreateBucket=false",  # so that nothing is written before `prepare` turns on fsync
    )


@app.command()
def prepare(bucket: str, masters: Masters, copies: Copies = 2) -> None:
    """Turn on fsync and make the bucket. Run it once, when a gateway is up."""
    settings = f"-locationPrefix=/buckets/ -fsync -replication={_replication(copies)}"
    _shell(masters, f"fs.configure {settings} -apply")
    _shell(masters, f"s3.bucket.create -name {bucket}")


@app.command()
def repair(masters: Masters) -> None:
    """Restore every object's copies, after a volume server has lost or rolled back its disk."""
    _shell(masters, "lock", "volume.fix.replication -apply", "volume.check.disk -apply", "unlock")


@retry(stop=stop_after_delay(60), wait=wait_fixed(1), reraise=True)
def _shell(masters: str, *commands: str) -> None:
    result = subprocess.run(
        [WEED, "shell", f"-master={masters}"],
        input="\n".join(commands),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    print(result.stdout)
    if result.returncode or "error:" in result.stdout:
        raise RuntimeError(f"weed shell failed at one of {commands}.")


def _replication(copies: int) -> str:
    return f"00{copies - 1}"


def _listen(address: str) -> list[str]:
    host, port = address.split(":")
    return [f"-ip={host}", f"-port={port}"]


def _become(directory: Path, *arguments: str) -> NoReturn:
    directory.mkdir(parents=True, exist_ok=True)
    os.chdir(directory)
    os.execvp(WEED, [WEED, "-logtostderr", *arguments])


if __name__ == "__main__":
    app()
