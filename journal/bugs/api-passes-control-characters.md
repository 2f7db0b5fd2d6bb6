# The API gave one user another's control characters

Scripts: `promises/api-passes-control-characters`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** `GET /observations` returned a field's name with ESC, BEL, CSI and a right-to-left override.

**Cause.** Only the Python client replaced them.

**Fix.** `RequestBody` replaces them by spaces in all text that arrives. The client still does so too, for text that was stored
earlier.

**Test.** `tests/service/test_hostile_bodies.py::test_control_characters_are_replaced_when_they_arrive`

**Cost.** None.

**Review.** An independent review found that the names of a recipe's options still reached others unchanged. Keys are now cleaned too (`test_control_characters_are_replaced_in_the_names_of_options_too`).
