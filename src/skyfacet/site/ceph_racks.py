"""Telling Ceph about racks, so that no rack holds two copies or parts of an object.

Ceph places objects by its CRUSH map: a tree of racks, machines and OSDs, and rules that choose from
the tree. The map is edited as text and replaced in one step, so data move only once, and each
placement group keeps its old copies until it has the new ones. See journal/racks.md.
"""

import re
import subprocess
import tempfile
from collections.abc import Iterable, Mapping
from itertools import count
from pathlib import Path

from skyfacet.store.rados import Connection

_TRIES = 1000
"""How often a rule draws for each copy. With Ceph's 50 it misses a small rack that it needs."""

_BUCKET = re.compile(r"^(host|rack|root) (\S+) \{\n\tid (-\d+).*?^\}\n", re.MULTILINE | re.DOTALL)
_RULES = "# rules\n"


def arrange(admin: Connection, racks: Mapping[str, str]) -> None:
    """Make the cluster's map keep copies in separate racks, unless it does so already.

    Args:
        admin: The administrator's connection.
        racks: Each machine's rack, both by Ceph's names. Empty to keep copies on separate machines.

    Raises:
        OSError: if an OSD joined meanwhile, or the monitors did not answer. Nothing has changed.
    """
    version = admin.monitor_command("osd dump")["crush_version"]
    if not is_arranged(admin, racks):
        new = with_racks(admin.monitor_command("osd getcrushmap"), racks)
        admin.monitor_command("osd setcrushmap", new, prior_version=version)


def is_arranged(admin: Connection, racks: Mapping[str, str]) -> bool:
    """Whether the rules separate racks, if there are any, and each known machine is in its own."""
    nodes = admin.monitor_command("osd tree")["nodes"]
    parents = {child: node["name"] for node in nodes for child in node.get("children", ())}
    named = (node for node in nodes if node["name"] in racks)
    is_placed = all(parents.get(node["id"]) == racks[node["name"]] for node in named)
    return is_placed and separated(admin) == {"rack" if racks else "host"}


def separated(admin: Connection) -> set[str]:
    """Return what the cluster's rules put each copy in another of: "rack" or "host"."""
    steps = (
        step for rule in admin.monitor_command("osd crush rule dump") for step in rule["steps"]
    )
    return {step["type"] for step in steps if step["op"].startswith("chooseleaf")}


def with_racks(crush_map: bytes, racks: Mapping[str, str]) -> bytes:
    """Return a compiled map with its machines in these racks, and rules that separate them.

    Every bucket keeps its number, on which placement and Ceph's flags depend. A machine that
    `racks` does not name is being removed: it stays in its rack, or else gets one of its own.
    """
    tree, _, rules = _crushtool("--decompile", crush_map).decode().partition(_RULES)
    buckets = list(_BUCKET.finditer(tree))
    numbers = {bucket[2]: int(bucket[3]) for bucket in buckets}
    unused = count(min(map(int, re.findall(r"\tid (-\d+)", tree))) - 1, -1)

    def text_of(kind: str, name: str, items: Iterable[str]) -> str:
        lines = [f"id {numbers.get(name) or next(unused)}", "alg straw2", "hash 0"]
        lines += [f"item {item}" for item in items]  # each weighs as much as its contents
        return f"{kind} {name} {{\n" + "".join(f"\t{line}\n" for line in lines) + "}\n"

    earlier = {
        host: bucket[2]
        for bucket in buckets
        if bucket[1] == "rack"
        for host in re.findall(r"item (\S+)", bucket[0])
    }
    hosts = [bucket[2] for bucket in buckets if bucket[1] == "host"]
    contents: dict[str, list[str]] = {}
    for host in hosts if racks else ():
        contents.setdefault(racks.get(host) or earlier.get(host, f"rack-{host}"), []).append(host)
    tree = _BUCKET.sub(lambda bucket: bucket[0] if bucket[1] == "host" else "", tree)
    tree += "".join(text_of("rack", rack, inside) for rack, inside in contents.items())
    tree += text_of("root", "default", contents or hosts)
    rules = re.sub(r"(chooseleaf .* type) \w+", rf"\1 {'rack' if racks else 'host'}", rules)
    rules = re.sub(r"\tstep set_choose_tries \d+\n", "", rules)
    rules = rules.replace("\tstep take", f"\tstep set_choose_tries {_TRIES}\n\tstep take")
    return _crushtool("--compile", (tree + _RULES + rules).encode())


def _crushtool(action: str, source: bytes) -> bytes:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "in").write_bytes(source)
        subprocess.run(["crushtool", action, "in", "--outfn", "out"], cwd=folder, check=True)
        return Path(folder, "out").read_bytes()
