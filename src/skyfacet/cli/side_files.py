"""Keeping a command's outputs off its inputs, and an earlier run's files from beside them."""

import re
import sys
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

from skyfacet.cli.outputs import expand_patterns
from skyfacet.client.inputs import file_named, input_holding, sub_band_files
from skyfacet.client.wording import split_name

_PLANE = r"(?:t\d{4,5}-)?(?:t?\d{4,5}|MFS|cube)-"

SERIES = rf"(?:{_PLANE}(?:[IQUV]-)?|[IQUV]-)(?:image|psf)"
"""The ends of the names of several planes or Stokes parameters, such as t0002-0001-Q-image."""

CLEANED_PLANES = rf"{SERIES}|{_PLANE}(?:[IQUV]-)?(?:dirty|model|residual)"
"""And those of planes that are cleaned."""

CLEANED = rf"dirty|psf|model|model-term\d+|residual|pb|alpha|alpha-pb|{SERIES}|(?:{_PLANE})?weight"
"""And those of all the images that cleaning may write beside the restored one, or a mosaic."""


def is_beside(path: Path, image: Path, ends: str = CLEANED, gains: bool = True) -> bool:
    """Return whether a run that writes `image` may write this file beside it.

    Args:
        ends: A pattern for the ends of the images' names. With `CLEANED`, the text files count.
        gains: Whether the gains' files then count too.
    """
    stem, suffix = split_name(image)
    names = [f"(?:{ends}){re.escape(suffix)}"]
    if ends == CLEANED:
        names += [r"sources\.txt", r"catalogue\.ecsv", r"quality\.json"]
        names += [r"gains\.(?:h5|png|reg|h5\.reg)"] * gains
    pattern = f"{re.escape(stem.removesuffix('-image'))}(?:-image)?-(?:{'|'.join(names)})"
    is_named_so = bool(re.fullmatch(pattern, path.name))
    return is_named_so and path.parent.resolve() == image.parent.resolve()


def found_beside(image: Path | None, ends: str = CLEANED, gains: bool = True) -> list[Path]:
    """List the files that exist beside an image under names that a run may give its own."""
    with suppress(OSError):  # the image's folder is checked, and refused, elsewhere
        there = sorted(image.parent.iterdir()) if image else []
        return [each for each in there if image and is_beside(each, image, ends, gains)]
    return []


def files_read(*options: str | Path | None, sets: Iterable[str | Path] | None = None) -> list[Path]:
    """List the files and folders that a command's options name. The rest name something else.

    Args:
        options: Such as a model, perhaps in sub-bands, or an H5parm with names after a colon.
        sets: Files of visibilities, or patterns for them.
    """
    paths = expand_patterns(list(map(Path, sets or ())))
    for text in map(str, filter(None, options)):
        with suppress(OSError, re.error):  # circles may be given in place of a file of regions
            paths += [own] if (own := file_named(text)) else map(Path, sub_band_files(text))
    return [each for each in paths if each.exists()]


@contextmanager
def replacing_earlier(image: Path | None, run: str, inputs: Sequence[Path]) -> Iterator[None]:
    """Once a run's images are written, deal with the files beside them that are not its own.

    Those that Skyfacet wrote for a run whose files have just been replaced are moved to a folder,
    unless they are inputs. None is deleted: a file keeps its mark when its owner edits it, and its
    run may be gone. Any others are left, and named. So it is with `image` itself, if the run wrote
    a series of images in its place.
    """
    if image is None:
        yield
        return
    from skyfacet.formats.marks import mark_of
    from skyfacet.formats.output import reporting_write_errors

    there = [each for each in (image, *found_beside(image)) if each.exists()]
    before = {path: (path.stat(), mark_of(path)) for path in there}
    earlier = {mark.run} if (mark := mark_of(image)) else set()
    # Another program's file may have a copy of the header of one of ours.
    counts = Counter(own for _, own in before.values())
    yield
    left = {}
    for path, (status, mark) in before.items():
        if path.exists() and path.stat().st_ino == status.st_ino:
            left[path] = mark
        elif mark:
            earlier.add(mark.run)
    for path, mark in left.items():
        if (mark and mark.run == run) or input_holding(path, inputs):
            continue
        if mark and mark.run in earlier and counts[mark] == 1 and mark_of(path) == mark:
            folders = (path.with_name(f"skyfacet-earlier-{number}") for number in count(1))
            place = next(each for each in folders if not (each / path.name).exists()) / path.name
            with reporting_write_errors(place):
                place.parent.mkdir(exist_ok=True)
                path.rename(place)
            print(f"Moved {path}, which was of the earlier run {mark.run}, to {place.parent}.")
        else:
            print(f"{path} was there already, and was not written for this run.", file=sys.stderr)
