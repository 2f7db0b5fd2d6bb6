# A set that lists two telescopes got the first one's beam

Scripts: `beam-of-the-first-observation-row`. State: fixed.

Found by: an independent tester of the clients and connectors.

**How it showed.** All the rows of a set were the EVLA's, but its table of observations began with MeerKAT. The corrected image had MeerKAT's beam, which differed by up to 38%.

**Cause.** The name was read from the first row of that table.

**Fix.** It is the name that the field's rows refer to. If they refer to several there is none, and the beam goes by the dishes.

**Test.** `tests/formats/test_fields.py::test_the_telescope_is_the_one_that_the_rows_name`

**Cost.** Such a set has two more of its columns read, and is ingested anew if its name changes.
