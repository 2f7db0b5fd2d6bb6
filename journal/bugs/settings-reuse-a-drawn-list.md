# A settings file carried a list's drawing to data that it did not suit

Script: `settings-reuse-a-drawn-list`. State: fixed.

Found by: an independent review of commit 234499e2. 61a1122a has it too.

**How it showed.** `skyfacet settings` names a source list by the id of its upload. With that file, a job on a band 30% higher erred by 9e-3, and one on baselines twice as long by 0.1, with no warning.

**Cause.** A list is drawn for one band and one bound on the baselines, and the upload recorded neither.

**Fix.** The upload records both, and a job on data beyond them is refused, and told to give the list again. The band is as wide as the fitted spectra are measured to hold, so another night's Doppler shift passes.
Flat spectra hold in any band, and points on pixels on any baseline. Otherwise the baselines may be 2% longer.

**Test.** `tests/service/test_models.py::test_a_drawn_list_serves_other_data_only_where_it_is_right`

**Cost.** The service measures the baselines once more for a job with a drawn list. Data whose baselines are only a little longer are refused, although their error may have been small. A service of 61a1122a refuses a new client's drawn list.

**Not covered.** Earlier uploads have no record. Flagged samples are not checked, and nor is how far the sources cancel on the new data.
