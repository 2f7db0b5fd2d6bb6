# UVFITS had its lower sideband reversed, or was called damaged

Scripts: `uvfits-lower-sideband`, `uvfits-unnamed-axis`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** Descending channels were imaged as ascending. A file whose one IF had no `CTYPE` was refused.

**Cause.** Only the sign of `CH WIDTH` was read, and every axis needed a name.

**Fix.** `SIDEBAND` and `CDELT` decide if the widths have no sign, and a file in which they leave doubt is refused. An axis of length 1 needs no name.

**Test.** `tests/formats/test_uvfits.py`

**Review.** An independent review read the rule and ran its tests, and found no fault. It had no real file of this kind.
A later one had. CASA 6.7 gives every width the sign of the first window's, and copies ALMA's sidebands of 1 and 2, so an image was 6 to 8% wrong. Two sidebands whose widths have one sign are now refused, in either code.
That refuses a sound file too, if its windows had been put in one order. If the set stated no sidebands, nothing in the file shows the fault, so no fix is possible. That case is an expected failure.
