"""Become one member of the catalog's etcd cluster. Run the same command at every start:

    python -m deploy.etcd DIRECTORY INDEX HOST:CLIENT_PORT:PEER_PORT ... [--bootstrap]

Raft trusts a member to remember its votes and its log, and nothing on a disk shows that it has
been rolled back. So whenever the others have a quorum, this member's disk is not used: it is
removed, added again as a learner, and promoted once it has caught up. The disk is used only
when there is no quorum without it. With neither, the member waits.

The process turns into etcd, so signals reach the server itself.
"""

import os
import shutil
import socket
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

import httpx
import typer
from tenacity import retry, retry_if_exception_type, stop_after_delay, wait_fixed

SETTINGS = [
    "--logger=zap",
    "--pre-vote",  # a member that returns from a pause or a partition does not depose the leader
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    "--snapshot-count=10000",
    f"--quota-backend-bytes={8 * 2**30}",
    f"--max-request-bytes={10 * 2**20}",
]

patiently = retry(
    retry=retry_if_exception_type(httpx.HTTPError),
    stop=stop_after_delay(600),
    wait=wait_fixed(0.3),
    reraise=True,
)


@dataclass(frozen=True)
class Member:
    client: str  # host:port
    peer_url: str

    @classmethod
    def parse(cls, text: str) -> "Member":
        host, client_port, peer_port = text.split(":")
        return cls(f"{host}:{client_port}", f"http://{host}:{peer_port}")

    def call(self, method: str, **request: object) -> dict[str, Any]:
        url = f"http://{self.client}/v3/{method}"
        response = httpx.post(url, json=request, timeout=2, trust_env=False)
        return response.raise_for_status().json()

    def has_quorum(self) -> bool:
        """Whether it answers a linearisable read, which also brings its membership up to date."""
        try:
            self.call("kv/range", key="Lw==")
        except httpx.HTTPError:
            return False
        return True

    def membership(self) -> dict[str, dict[str, Any]]:
        """What it knows of each member, by peer URL."""
        return {
            found["peerURLs"][0]: found for found in self.call("cluster/member/list")["members"]
        }


def main(directory: Path, index: int, members: list[str], bootstrap: bool = False) -> None:
    """Start member INDEX (from 0) of MEMBERS. Give --bootstrap only when making a new cluster."""
    others = [Member.parse(member) for member in members]
    if bootstrap:
        _become(others[index], directory, [member.peer_url for member in others], "new")
    me = others.pop(index)
    peer_urls = _enlist(me, others, directory)
    if os.fork() == 0:
        _promote(me, others, server=os.getppid())
        os._exit(0)
    _become(me, directory, peer_urls, "existing")


@patiently
def _enlist(me: Member, others: list[Member], directory: Path) -> list[str]:
    """Take a place in the cluster, and return every member's peer URL."""
    state = directory / "member"
    try:
        guide = _find_quorum(others)
    except httpx.HTTPError:
        if any(state.glob("wal/*.wal")):
            return [me.peer_url]  # etcd reads the rest from its log
        raise
    if old := guide.membership().get(me.peer_url):
        guide.call("cluster/member/remove", ID=old["ID"])
    if state.exists():
        shutil.rmtree(state)
    added = guide.call("cluster/member/add", peerURLs=[me.peer_url], isLearner=True)
    return [member["peerURLs"][0] for member in added["members"]]


@patiently
def _promote(me: Member, others: list[Member], server: int) -> None:
    """etcd refuses until the learner has caught up."""
    if os.getppid() != server:
        return
    guide = _find_quorum(others)
    found = guide.membership().get(me.peer_url, {})
    if found.get("isLearner"):
        guide.call("cluster/member/promote", ID=found["ID"])


def _find_quorum(members: list[Member]) -> Member:
    for member in members:
        if member.has_quorum():
            return member
    print("The other members have no quorum.", file=sys.stderr)
    raise httpx.TransportError("no quorum")


def _become(me: Member, directory: Path, peer_urls: list[str], state: str) -> NoReturn:
    def name(peer_url: str) -> str:
        return peer_url.removeprefix("http://")

    command = [
        "etcd",
        f"--name={name(me.peer_url)}",
        f"--data-dir={directory}",
        f"--listen-client-urls=http://{_resolved(me.client)}",
        f"--advertise-client-urls=http://{me.client}",
        f"--listen-peer-urls=http://{_resolved(name(me.peer_url))}",
        f"--initial-advertise-peer-urls={me.peer_url}",
        f"--initial-cluster={','.join(f'{name(url)}={url}' for url in peer_urls)}",
        f"--initial-cluster-state={state}",
        *SETTINGS,
    ]
    os.execvp(command[0], command)


def _resolved(address: str) -> str:
    """etcd listens only on numeric addresses."""
    host, port = address.split(":")
    return f"{socket.gethostbyname(host)}:{port}"


if __name__ == "__main__":
    typer.run(main)
