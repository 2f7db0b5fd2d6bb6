# A source list's Q, U and V were dropped in silence

Script: `polarised-list-is-predicted-unpolarised-in-silence`. State: fixed.

Found by: an independent review of commit 513317c5.

**How it showed.** A calibrator of 15 Jy had Q = 0.6 and U = 1.3 Jy. `predict --to-ms` wrote a `MODEL_DATA` that was 9.5% from DP3's, and said nothing. A solver that takes that column puts Q into the feeds' gains.

**Cause.** A run has one Stokes parameter, its observation's, and takes only that from a list.

**Fix.** A predict for an observation of Stokes I refuses such a list, unless `--stokes I` is given. It does so without `--to-ms` too, since the run can be exported later. A solve or `--subtract` is not refused: it compares Stokes I with Stokes I, and drops nothing.

Predicting all four was considered. It would take a run for each parameter, with nothing stored to tie them together, so a run that was left by a killed command could be exported as Stokes I. It would also have to ask whether the set's Q and U are in the sky's frame or the feeds'.

**Test.** `tests/client/test_exports.py::test_a_polarised_list_is_predicted_only_if_stokes_i_is_asked_for`

**Cost.** A polarised `MODEL_DATA` needs another program.
