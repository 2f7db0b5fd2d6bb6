# A source list's unknown columns were dropped

Scripts: `files/list-columns-ignored`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** Tigger's lists were predicted with flat spectra, and a list with no column `I` as zeros.

**Cause.** The reader looked up the columns that it knew, and never looked at the rest.

**Fix.** `SpectralIndex:0` and its like are read. An unknown or repeated column, a list without fluxes, a line with too many fields and a truth value that is neither are refused.

**Test.** `tests/formats/test_source_lists.py::test_the_older_form_of_a_spectrum_is_read`, `tests/formats/test_source_lists.py::test_a_list_is_refused_if_any_of_it_would_be_ignored`

**Cost.** A column that is only a remark must be called `Dummy`.
