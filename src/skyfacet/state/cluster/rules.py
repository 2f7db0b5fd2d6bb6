"""The rules by which a run chooses and carries out its steps, named by a digest of their sources.

A workflow is replayed against its earlier steps, and a cube's planes are made one by one. Under
other rules, either would be a mixture of two methods. So such a run records the rules that it began
with, and begins again under any others.
"""

import hashlib
from functools import cache
from pathlib import Path

import skyfacet

_PACKAGES = "data", "operations", "science", "transform", "workflows"


@cache
def own_rules() -> str:
    return digest_of_sources(*(Path(skyfacet.__file__).with_name(each) for each in _PACKAGES))


def digest_of_sources(*folders: Path, seed: str = "") -> str:
    """Return a short digest of `seed` and of every Python file below these folders."""
    digest = hashlib.sha256(seed.encode())
    for folder in folders:
        for source in sorted(folder.rglob("[!.]*.py")):
            digest.update(source.read_bytes())
    return digest.hexdigest()[:12]
