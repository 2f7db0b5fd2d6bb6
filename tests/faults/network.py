"""Hosts, each a network namespace, on one bridge inside the sandbox."""

import itertools
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from subprocess import check_output

from tests.faults.sandbox import run


@dataclass(frozen=True)
class Host:
    name: str
    address: str

    @property
    def prefix(self) -> list[str]:
        """Put before a command, to run it on this host."""
        return [] if self == CLIENTS else ["nsenter", f"--net=/run/netns/{self.name}"]

    def callers_of(self, port: int) -> list[tuple[str, str]]:
        """The address and port of each peer that has a connection to this port."""
        command = *self.prefix, "ss", "-Htn", "state", "established", f"sport = :{port}"
        peers = (line.split()[3] for line in check_output(command, text=True).splitlines())
        return [each.rpartition(":")[::2] for each in peers]


CLIENTS = Host("clients", "10.0.0.1")
"""The harness itself."""

ADDRESSES = [f"10.0.0.{number}" for number in range(2, 255)]
"""Given to the other hosts, in order."""


class Network:
    def __init__(self) -> None:
        self.hosts: list[Host] = []
        self._tables = itertools.count()
        run("ip", "link", "add", "hub", "type", "bridge")
        _bring_up(CLIENTS, "hub")

    def add(self, name: str) -> Host:
        host = Host(name, ADDRESSES[len(self.hosts)])
        run("ip", "netns", "add", name)
        run("ip", "link", "add", "name", name, "type", "veth", "peer", "eth0", "netns", name)
        run("ip", "link", "set", "dev", name, "master", "hub", "up")
        _bring_up(host, "eth0")
        self.hosts.append(host)
        return host

    @contextmanager
    def filtering(self, hosts: Iterable[Host], hook: str, rule: str) -> Iterator[None]:
        """Apply an nftables rule to these hosts' `input` or `output`, in a table of its own."""
        table = f"cut{next(self._tables)}"
        rules = f"""table ip {table} {{
            chain {hook} {{
                type filter hook {hook} priority 0
                {rule}
            }}
        }}"""
        with ExitStack() as healing:
            for host in hosts:
                run(*host.prefix, "nft", "-f", "-", script=rules)
                healing.callback(run, *host.prefix, "nft", "delete", "table", table)
            yield

    def dropping(
        self, senders: Iterable[Host], receivers: Iterable[Host], ports: str = "1-65535"
    ) -> AbstractContextManager[None]:
        """Silently lose what these hosts send to those."""
        addresses = ", ".join(host.address for host in senders)
        rule = f"ip saddr {{ {addresses} }} tcp dport {ports} drop"
        return self.filtering(receivers, "input", rule)

    @contextmanager
    def parted(self, one: list[Host], other: list[Host], ports: str = "1-65535") -> Iterator[None]:
        with self.dropping(one, other, ports), self.dropping(other, one, ports):
            yield


def _bring_up(host: Host, device: str) -> None:
    script = f"address add {host.address}/24 dev {device}\nlink set {device} up\nlink set lo up\n"
    run(*host.prefix, "ip", "-batch", "-", script=script)
