# A feed's offset was ignored

Scripts: `feed-offset-ignored`. State: fixed.

Found by: the independent review of commit 111f88ec.

**How it showed.** An image of one of ASKAP's beams had coordinates that were 1.5 degrees off.

**Cause.** Such a set's `FIELD` gives the centre of the whole footprint, and `FEED` was not read.

**Fix.** The offset of the feed that observed the field moves its centre. Other telescopes' offset feeds get no beam until `--pointing` is given.

**Test.** `tests/formats/test_fields.py::test_one_of_askaps_beams_is_centred_where_its_own_feed_looked`

**Review.** An independent review found that xradio's converter never reads `BEAM_OFFSET`, so an MSv4 cannot show whether FixMS was run, and nor can UVFITS. ASKAP's data in those formats are now refused until `ingest --pointing` names their phase centre (`test_askaps_phase_centre_must_be_confirmed_since_its_feeds_offsets_are_lost`).
