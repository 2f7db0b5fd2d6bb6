"""Our own text of a FITS header, beside astropy's."""

import subprocess
import sys

import numpy as np
import pytest
from astropy.io import fits
from hypothesis import given
from hypothesis import strategies as st

from skyfacet.formats.fits_cards import header_text

TEXT = st.text(st.characters(min_codepoint=32, max_codepoint=126), max_size=200)
FLOATS = st.floats(allow_nan=False, allow_infinity=False)
VALUES = TEXT | FLOATS | FLOATS.map(np.float64) | st.integers(-(2**62), 2**62) | st.booleans()


@given(st.lists(VALUES, max_size=40), st.lists(TEXT.filter(str.strip), max_size=5))
def test_a_header_has_the_same_bytes_as_astropys(values, history):
    keywords = {f"KEY{number}": each for number, each in enumerate(values)}
    theirs = fits.PrimaryHDU(np.zeros(1, np.float32)).header
    required = dict(theirs)
    theirs.update(keywords)
    theirs.extend([("HISTORY", each) for each in history], end=True)

    assert header_text(required | keywords, history) == theirs.tostring()


def test_a_header_cannot_hold_a_nan():
    with pytest.raises(ValueError, match="nan"):
        header_text({"BMAJ": np.nan}, [])


def test_writing_an_image_needs_no_astropy():
    code = "import sys, skyfacet.formats.fits, skyfacet.client.planes as _; print(*sys.modules)"
    assert b"astropy" not in subprocess.check_output([sys.executable, "-c", code])
