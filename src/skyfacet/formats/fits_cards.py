"""The text of a FITS header, in the standard's fixed format.

Astropy gives the same bytes, and the tests hold us to that. But importing it takes longer than a
small run does, and its header takes longer than the rest of a small plane's file.
"""

import math
from collections.abc import Iterable, Mapping

from skyfacet.formats.pixel_file import RECORD_BYTES

Value = str | float | bool

_CARD, _KEYWORD, _NUMBER = 80, 8, 20  # characters
_COMMENTS = {
    "SIMPLE": " / conforms to FITS standard",
    "BITPIX": " / array data type",
    "NAXIS": " / number of array dimensions",
}


def header_text(keywords: Mapping[str, Value], history: Iterable[str]) -> str:
    """Return a header in whole records. All its text must be printable ASCII."""
    cards, width = [_card(*each) for each in keywords.items()], _CARD - _KEYWORD
    for line in history:
        cards += (f"HISTORY {line[at : at + width]:{width}}" for at in range(0, len(line), width))
    text = "".join(cards) + "END"
    return text + " " * (-len(text) % RECORD_BYTES)


def _card(keyword: str, value: Value) -> str:
    card = f"{keyword:{_KEYWORD}}= {_value(value)}{_COMMENTS.get(keyword, '')}"
    is_plain = isinstance(value, str) or math.isfinite(value)
    if is_plain and len(keyword) <= _KEYWORD and len(card) <= _CARD:
        return card.ljust(_CARD)
    from astropy.io.fits import Card  # which continues a long text, and refuses a NaN

    return str(Card(keyword, value).image)


def _value(value: Value) -> str:
    if isinstance(value, str):
        return "'{:8}'".format(value.replace("'", "''")) if value else "''"
    if isinstance(value, bool):
        return "FT"[value].rjust(_NUMBER)
    digits, mark, exponent = str(value).upper().partition("E")
    return (digits[: _NUMBER - len(mark + exponent)] + mark + exponent).rjust(_NUMBER)
