# Refinements ignored --reference and --min-baselines

Script: `refinements-ignore-reference-and-min-baselines`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** With `--reference A005 --min-baselines 6`, `selfcal` and `solve --refine` gave A005 phases of up to 70 degrees, and applied the gains of an antenna that had two baselines.

**Cause.** Only a plain solve read those options. A refinement keeps the mean phase at 0, and takes back the flag of any antenna that shows a signal.

**Fix.** A chain is turned to a named reference as it is read by a user, which holds for stored chains too and changes no correction.
Given `--min-baselines`, each refinement keeps one bit for each baseline and interval, and flags by the plain solve's own function.

Keeping the first solve's flags would have been simpler, but that solve may have seen only a thinned sample, and a branch has none. The rows that a refinement counts already cannot tell baselines from dumps or windows.
Without the option a chain still needs only one baseline, since 4 would have left an array of four antennas with no gains.

**Test.** `tests/operations/test_refine.py::test_a_refinement_counts_baselines_and_not_rows` and `test_a_chain_is_shown_with_its_reference_at_phase_zero_and_corrects_alike`

**Cost.** With the option, 1 MB more for each interval of 2,000 antennas. Settings that 61a1122a printed have `min_baselines=4`, which now holds for refinements too.
