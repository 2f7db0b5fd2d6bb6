# The low end of MeerKAT's L band got the UHF beam

Scripts: `promises/meerkat-wrong-receiver`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** For data from 900 to 950 MHz, points of 1 Jy were corrected to as much as 1.17 Jy.
**Cause.** The receiver was the one whose middle was nearest, although the two bands overlap.
**Fix.** The receiver is the one that covers the observation's whole band. If both do, `auto` writes no corrected image, and `meerkat` asks for `meerkat:L` or `meerkat:UHF`. The output and the header name the receiver.
**Test.** `tests/test_primary_beam.py::test_meerkats_receiver_is_never_guessed`
**Cost.** Data that lie wholly in the overlap need the option.
