"""The marks by which the files that Skyfacet wrote for a run are told from anyone else's."""

import re
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from skyfacet.store import checksum

RUN_ATTRIBUTE = "skyfacet_run"
"""The attribute of an H5parm's root that holds the id of its run."""

_HEAD_BYTES = 2**12
_REGION_BYTES = 2**24
_NOTE = re.compile(rb"Written by Skyfacet for run ([\w-]+)\.")
_SIGNATURE = re.compile(rb"# %b Checksum ([0-9a-f]{32})\.\n" % _NOTE.pattern)


class Mark(NamedTuple):
    run: str
    product: str  # which differs between any two files of one run


def note(run: str) -> str:
    """Return the sentence that marks a picture, in its description."""
    return f"Written by Skyfacet for run {run}."


def signed(text: str, run: str) -> str:
    """Add a comment after the first line of a file of regions, which any edit makes false."""
    first, rest = text.split("\n", 1)
    return f"{first}\n# {note(run)} Checksum {checksum(text.encode())}.\n{rest}"


def mark_of(path: Path) -> Mark | None:
    """Return the mark of a plain file that Skyfacet wrote for a run, or None for any other."""
    if path.is_symlink() or not path.is_file():
        return None
    with suppress(OSError, ValueError), path.open("rb") as file:
        head = file.read(_HEAD_BYTES)
        if head.startswith(b"SIMPLE  ="):
            return _mark_of_image(path)
        if head.startswith(b"\x89HDF"):
            return _mark_of_h5parm(path)
        if head.startswith(b"\x89PNG") and (found := _NOTE.search(head)):
            return Mark(found[1].decode(), "plot")
        if found := _SIGNATURE.search(head):
            text = head[: found.start()] + head[found.end() :] + file.read(_REGION_BYTES)
            if checksum(text) == found[2].decode():
                return Mark(found[1].decode(), "regions")
    return None


def _mark_of_image(path: Path) -> Mark | None:
    from astropy.io import fits

    from skyfacet.formats.fits import provenance_in

    said = provenance_in(fits.Header.fromfile(path))
    if "run" not in said:
        return None
    return Mark(said["run"], f"{said.get('product')} {said.get('primary_beam')}")


def _mark_of_h5parm(path: Path) -> Mark | None:
    import h5py

    with h5py.File(path, "r") as file:
        run = file.attrs.get(RUN_ATTRIBUTE)
    return Mark(run.decode(), "gains") if isinstance(run, bytes) else None
