"""Builds of the software, and which of them leads a cluster that is being upgraded.

Workers' messages are pickles, which only the same code is sure to read. So a node runs workers only
under a leader of its own build, and otherwise only serves the API. Builds share nothing but the
catalog and the store, whose format `versions` guards, and runs, whose `rules` may differ.
"""

import hashlib
import sys
from collections import Counter
from collections.abc import Collection
from functools import cache
from importlib.metadata import version

import skyfacet
from skyfacet.state.cluster.drains import possible_next_leaders
from skyfacet.state.cluster.rules import PACKAGE, sources_in
from skyfacet.state.records import Node


@cache
def own_build() -> str:
    """Return the version, with a digest of all its sources and of the Ray and Python it uses."""
    digest = hashlib.sha256(f"{version('ray')} {sys.version_info[:2]}".encode())
    for source in sources_in(PACKAGE):
        digest.update(source.read_bytes())
    return f"{skyfacet.__version__}+{digest.hexdigest()[:12]}"


def build_to_lead(live: Collection[Node], drained: Collection[str], present: str) -> str:
    """Return the build with the most usable cores, among those with a node that could lead."""
    cores = Counter[str]()
    for node in live:
        cores[node.build] += node.cores * (node.can_work and node.name not in drained)
    able = {node.build for node in possible_next_leaders(live, drained)}
    return max(able, key=lambda each: (cores[each], each == present, each), default=present)
