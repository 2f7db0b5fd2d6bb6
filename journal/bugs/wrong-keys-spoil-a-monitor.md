# A monitor that once started with the wrong keys refused the right ones for ever

Scripts: none, since an independent review found it in [the fix for leaked keys](rotating-leaked-keys-stops-the-store.md). State: fixed.

Found by: an independent review.

**How it showed.** Three monitors were started together, one of them with another `ceph-admin.keyring`. It was then given the right one. It joined the quorum, but refused the administrator, whom the other two accepted.

**Cause.** A monitor replaced its secrets whenever its key changed, by hashes under the new key. Going back was one more change, so it never again had the secrets that its peers had kept. Ceph does not compare them.

**Fix.** Each secret is XORed with one hash under the old key and one under the new, so the result does not depend on the keys in between. That must not be done twice, so the changes are first saved in the
monitor's folder, and the next start finishes them if this one is cut short.

**Test.** `tests/site/test_rotation.py::test_a_monitor_that_began_to_take_the_wrong_keys_works_again_with_the_right_ones`

**Cost.** None.

**Review.** An independent review replaced a site's keys, started its monitor with the stolen ones again, and then with the new ones. With the new ones, no stolen key worked and no old secret was on the disk.
A monitor that is given the stolen keys accepts the stolen `mon.`, as it always would, and has the old secrets of its tickets for as long as it keeps those keys. What a thief changes then is not undone by going back to the new keys, so replace the keys once more.
