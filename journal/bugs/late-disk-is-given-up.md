# A voter or an OSD that was 10 s late was given up

Scripts: none. State: fixed.

Found by: an independent review of commit 61a1122a, from what [the journal](../five-voters.md#what-remains) admitted.

**How it showed.** Two of five members lagged, two were rolled back, and the fifth was late after a power cut. The four served without the commits that only the fifth remembered.
Likewise an OSD's last writes were lost if it was rolled back, a second copy was emptied, and the third was late. And four members with the site's file from before a restore served the replaced catalog.

**Cause.** 7989ca1b let a site of five do without one machine after 10 s. Its disks can look just as they would after a harmless power cut, so no such rule is safe.

**Fix.** [The rule is removed](../five-voters.md#the-rule-was-removed), and the guides promise again what they did at 111f88ec. `site status` prints what each member, monitor and OSD waits for.

**Test.** `tests/site/test_five_voters.py::test_four_members_wait_for_a_late_fifth_which_alone_remembers`, `test_the_store_waits_for_a_late_machine_whose_disks_alone_remember`, and `tests/site/test_voters.py`.

**Cost.** A site of five no longer returns unaided from a power cut that leaves a machine away, which took it 69 to 79 s. An operator must start that machine, or an empty one under its name, or vouch for the disks.
