# A limit on reads costs right answers

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, and the project's own trials.

**How it showed.** Above 1e11 visibilities, a run had a limit of 4.3 or 6 reads by default. Such limits [lost diffuse flux](tight-limit-loses-diffuse-flux.md) and [up to 65% of a flare](../tight-limits.md#flares), and left no reads for the continuum beside faint lines.
Slight gains were then judged beside a clean that kept its interference. Yet [the comparison could pass the limit](comparison-overruns-the-limit-on-reads.md), and data that could not be thinned ignored it.

**Cause.** The default was chosen for time, and any limit of 3 or more was accepted, whatever the data needed.

**Fix.**

- There is no default limit.
- A user's limit must allow three reads of all the data and 13 passes over the sample. Otherwise it is refused, with the least that would do. So is any limit on data that cannot be thinned.
- Cleaning alone keeps the limit too. If that cuts it short, each round that it lacks is taken to gain as much as its last, and the gains must beat that.
- No safeguard is skipped. If no reads are left to take interference out of cleaning alone, slight gains are not kept.
- A thinned cycle no longer ends on one round whose Gaussians have overshot, since the gains are judged as it leaves them.

**Test.** In `tests/science/test_no_harm.py`, the tests with "limit_on_reads" in their names. Also `test_a_flare_keeps_its_flux_under_the_least_limit_on_reads` and `test_slight_gains_are_not_kept_for_rejecting_interference_under_a_limit_on_reads`.

**Cost.** Large data are read as often as they need. Over 512 antennas, that has been [two to four times](../schedule.md) after thinning, and faint lines add two to four reads. Small arrays need more: eight skies of 32 to 64 antennas with extended sources, thinned by four, took 6.4 to 15.5.
A command whose `--max-reads` is too tight must raise it or leave it out.

**Review.** An independent review found the changed tests less strict about reads. That is so, and is the price of the refusal: limits of 3 and 4.3 became the least that the same data allow, from 4.7 to 6.3, and every demand on quality stayed.
So the three expected failures pass because their old limits are refused, and not because such a limit now suffices. The test of the warning about a faint flare had been dropped, and is back.
`test_nor_does_interference_lead_to_harm` lost its limit of 100, since its data cannot be thinned. `test_slight_gains_are_not_kept_for_rejecting_interference_under_a_limit_on_reads` has that case now.
