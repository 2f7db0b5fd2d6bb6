"""Generations, which tell the catalogs of different restores apart.

Nothing on the disks can show which of two restores an operator meant to keep. So each restore
writes a new generation into the site's file and onto its disk, and the file alone decides:

- A member starts only from a disk of its file's generation.
- It heeds only the launchers whose files have that generation too.
- A disk of an earlier generation is kept for good, and the member copies the others' catalog.
  With any other disk it waits for the operator.

A generation is NUMBER-RANDOM, and is empty for a site that has never been restored. No clock has
a say in it. journal/generations.md has the argument.
"""

import os
import re
import secrets
import shutil
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Annotated

import msgspec

from skyfacet.network.certificates import sync

Generation = Annotated[str, msgspec.Meta(pattern=r"^([1-9][0-9]*-[0-9a-f]+)?$")]

_LINE = re.compile(r"""^[ \t]*["']?generation["']?[ \t]*=[ \t]*["'].*\n?""", re.MULTILINE)


def number_of(generation: str) -> int:
    return int(generation.partition("-")[0] or 0)


def following(*known: str) -> str:
    """Return a new generation that is later than all of these."""
    return f"{max(map(number_of, known)) + 1}-{secrets.token_hex(6)}"


def write_into(site_file: Path, generation: str) -> None:
    """Give a site's file this generation, atomically. Its other lines and its owner stay."""
    file = site_file.resolve()
    line = f'generation = "{generation}"  # from `skyfacet site restore`: every machine needs it\n'
    with NamedTemporaryFile("w", encoding="utf-8", dir=file.parent, delete=False) as draft:
        draft.write(line + _LINE.sub("", file.read_text("utf-8-sig")))
    shutil.copymode(file, draft.name)
    if os.geteuid() == 0:
        os.chown(draft.name, file.stat().st_uid, file.stat().st_gid)
    sync(Path(draft.name))
    Path(draft.name).replace(file)
    sync(file.parent)
