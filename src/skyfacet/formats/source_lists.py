"""Reading a list of sources, in the text format of WSClean, DP3 and BBS."""

import math
import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple, TextIO

from skyfacet.data.listed import ListedSource
from skyfacet.data.quantities import sky_angle
from skyfacet.data.sky import STOKES, Stokes
from skyfacet.errors import BadInputError

_FORMAT = re.compile(r"format\s*=\s*(.*)|#\s*\((.*)\)\s*=\s*format\s*", re.IGNORECASE)
_FORMAT_IN_COMMENT = re.compile(r"#\s*format\s*=\s*(.*\bra\b.*)()", re.IGNORECASE)
_ENCLOSED = r"""\[[^\]]*\]|'[^']*'|"[^"]*\""""
_SPREADSHEET_ERROR = r"#(?:N/A|[A-Z/0]+[!?])(?=\s*(?:,|$))"
_BEFORE_COMMENT = re.compile(rf"(?:{_ENCLOSED}|[^#]|{_SPREADSHEET_ERROR}|(?<![\s,])#(?=[^,\s]*,))*")
_UNTIL_COMMA = re.compile(rf"((?:{_ENCLOSED}|[^,])*),?")
_UNTIL_SPACE = re.compile(rf"\s*((?:{_ENCLOSED}|[^,\s])*)\s*,?")
_COLUMN = re.compile(
    rf"""\s*([^,\s=]*)(?:\s*=\s*(fixed(?=\s*['"]))?\s*((?:{_ENCLOSED}|[^,\s])*))?\s*(,?)""",
    re.IGNORECASE,
)
_NUMBERED_TERM = re.compile(r"spectralindex:(\d{1,2})")  # the older form of BBS, and Tigger's
_COLUMNS = {
    *("name", "type", "patch", "category", "ra", "dec", "i", "q", "u", "v"),
    *("referencefrequency", "spectralindex", "spectralindexdegree", "logarithmicsi"),
    *("spectralindexq", "spectralindexu", "spectralindexv"),  # which are Skyfacet's own
    *("majoraxis", "minoraxis", "orientation", "orientationisabsolute"),
    *("rotationmeasure", "polarizedfraction", "polarizationangle", "ishapelet", "dummy", ""),
}
_EARLIER_COLUMNS = (
    "name type ra dec i {} spectralindex logarithmicsi referencefrequency majoraxis minoraxis "
    "orientation"
)
_ARCSECOND = math.pi / 648_000
_LONGEST_LINE = 2**16


class _Column(NamedTuple):
    name: str
    default: str
    is_fixed: bool  # it has its default in every row, and no field there
    field: re.Pattern[str]  # which reads its field, as far as the separator that the format has


def is_source_list(path: Path) -> bool:
    """Return whether a file has a format line, before any line that is not a comment."""
    try:
        with _open(path) as file:
            while line := file.readline(_LONGEST_LINE):
                if _FORMAT.fullmatch(line.strip()) or _FORMAT_IN_COMMENT.fullmatch(line.strip()):
                    return True
                if line.strip() and not line.lstrip().startswith("#"):
                    break
    except OSError:
        pass
    return False


def read_source_list(path: Path) -> list[ListedSource]:
    """Read every source of a list. Patches are only labels, and are passed over."""
    sources, columns = [], list[_Column]()
    with _open(path) as file:
        for number, line in enumerate(map(str.strip, file), 1):
            match = _FORMAT.fullmatch(line)
            match = match if match or columns else _FORMAT_IN_COMMENT.fullmatch(line)
            if match:
                earlier, columns = columns, _columns(match[1] or match[2] or "", path)
                if match[2] and earlier and earlier != columns:
                    raise BadInputError(
                        f"Line {number} of {path} may be a comment or a second format: remove "
                        "it, or begin it with Format =."
                    )
            elif _without_comment(line).strip(", \t"):
                try:
                    given = _fields(_without_comment(line), columns)
                    cells = {each.name: given.get(each.name) or each.default for each in columns}
                    if not cells.get("patch") or given.get("name" if "name" in cells else "type"):
                        sources.append(_source(cells))
                except ValueError as error:
                    raise BadInputError(
                        f"Line {number} of {path} is not a source ({error}): correct or remove it."
                    ) from None
    if not sources:
        raise BadInputError(f"{path} lists no sources: give a list that has some.")
    return sources


def _open(path: Path) -> TextIO:
    return path.open(encoding="utf-8-sig", errors="replace")


def _columns(text: str, path: Path) -> list[_Column]:
    """Return the columns of a format, unless one would be misread."""
    parts = _COLUMN.findall(_without_comment(text).strip())[:-1]  # the last match is empty
    names = [name.lower() for name, *_ in parts]
    if any(";" in name for name in names):
        raise BadInputError(f"{path} has semicolons between its columns: save it with commas.")
    for name, (written, *_) in zip(names, parts, strict=True):
        if name not in _COLUMNS and not _NUMBERED_TERM.fullmatch(name):
            raise BadInputError(
                f"{path} has an unknown column, {written[:40]}: correct its name, or "
                "call it Dummy to have it passed over."
            )
        if name not in ("dummy", "") and names.count(name) > 1:
            raise BadInputError(f"{path} has two columns {written}: remove one.")
    if not set("iquv") & set(names):
        raise BadInputError(f"{path} has no column of fluxes: give them in Jy, in a column I.")
    return [
        _Column(
            name.lower(),
            _bare(value),
            bool(fixed),
            _UNTIL_COMMA if comma or place == len(parts) else _UNTIL_SPACE,
        )
        for place, (name, fixed, value, comma) in enumerate(parts, 1)
    ]


def _column_of_terms(cells: Mapping[str, str]) -> tuple[Stokes, str]:
    """Find which Stokes parameter has a source's spectrum, and the text that lists its terms."""
    texts = {
        each: cells.get(f"spectralindex{each.lower()}".removesuffix("i"), "") for each in STOKES
    }
    given = [each for each in STOKES if texts[each].strip("[] ")] or ["I"]
    if given[1:]:
        raise ValueError("it has the spectra of two Stokes parameters")
    # An earlier version gave a model of Q, U or V that one column, an I of 0, and I's terms.
    if cells.get("i") == "0" and re.fullmatch(r"s0c\d+", cells.get("name", "")):
        for stokes in STOKES[1:]:
            if " ".join(cells) == _EARLIER_COLUMNS.format(stokes.lower()):
                return stokes, texts["I"]
    return given[0], texts[given[0]]


def _spectral_terms(cells: Mapping[str, str], text: str) -> tuple[float, ...]:
    """Read a source's spectral terms, from the list in a text or from a column for each."""
    listed = tuple(_finite(each or "0") for each in re.split(r"\s*,\s*|\s+", text.strip("[] ")))
    matches = filter(None, map(_NUMBERED_TERM.fullmatch, cells))
    numbered = {int(match[1]): _finite(cells[match[0]] or "0") for match in matches}
    if not any(numbered.values()):
        return listed if any(listed) else ()
    if any(listed):
        raise ValueError("it has a SpectralIndex in two forms")
    last = max(power for power, term in numbered.items() if term)
    if last > _finite(cells.get("spectralindexdegree") or str(last)):
        raise ValueError("it has spectral terms beyond its SpectralIndexDegree")
    return tuple(numbered.get(power, 0.0) for power in range(last + 1))


def _source(cells: Mapping[str, str]) -> ListedSource:
    def number(name: str) -> float:
        return _finite(cells.get(name) or "0")

    def is_true(name: str, default: str) -> bool:
        text = (cells.get(name) or default).lower()
        if text not in ("true", "t", "1", "false", "f", "0"):
            raise ValueError(f"{text[:20]} is neither true nor false")
        return text in ("true", "t", "1")

    kind = (cells.get("type") or "point").lower()
    if kind not in ("point", "gaussian"):
        raise ValueError(f"its type {kind[:20]} is neither POINT nor GAUSSIAN")
    ra, dec = (sky_angle(cells.get(name, ""), hours=name == "ra") for name in ("ra", "dec"))
    if ra is None or dec is None or not (math.isfinite(ra) and abs(dec) <= math.pi / 2):
        raise ValueError("its Ra and Dec are not like 12:30:49.4 and +12.23.28.0, or 187.7deg")
    if not any(map(cells.get, "iquv")):
        raise ValueError("it has no flux")
    if number("rotationmeasure") or number("polarizedfraction"):
        raise ValueError("rotation measures are not supported")
    stokes, text = _column_of_terms(cells)
    terms = _spectral_terms(cells, text)
    if terms and not number("referencefrequency") > 0:
        raise ValueError("it has a spectrum, but no ReferenceFrequency")
    widths = [
        abs(number(name)) * _ARCSECOND * (kind != "point") for name in ("majoraxis", "minoraxis")
    ]
    return ListedSource(
        cells.get("name", ""),
        (ra, dec),
        tuple(map(number, "iquv")),
        number("referencefrequency"),
        terms,
        is_true("logarithmicsi", "true"),
        widths[0],
        widths[1],
        math.radians(number("orientation")),
        is_true("orientationisabsolute", "false"),
        stokes,
    )


def _without_comment(line: str) -> str:
    """Cut a line at its first # that is not quoted, within a name, or a spreadsheet's error."""
    return str(_BEFORE_COMMENT.findall(line)[0]) if "#" in line else line


def _fields(line: str, columns: list[_Column]) -> dict[str, str]:
    """Return the text of a row's fields, by their columns' names."""
    fields, end = {}, 0
    for column in columns:
        if not column.is_fixed and (match := column.field.match(line, end)):
            fields[column.name], end = _bare(match[1]), match.end()
    if line[end:].strip(", \t"):
        raise ValueError("it has more fields than the format has columns")
    return fields


def _bare(text: str) -> str:
    return text.strip().strip("'\"").strip()


def _finite(text: str) -> float:
    try:
        value = float(text)
    except ValueError:
        raise ValueError(f"{text[:20]!a} is not a number like -1234.5") from None
    if not math.isfinite(value):
        raise ValueError(f"it has the number {text}")
    return value
