# A scrub or a backup upgraded the catalog, which its own release then refused

Scripts: `upgrade/scrub-and-copy-upgrade-the-catalog`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** After a newer version's `scrub` or `copy --to`, with no word of an upgrade, every command of 111f88ec refused its own data.

**Cause.** Both opened the store as a node does, and that records the present format.

**Fix.** They use `identity.open_store_to_read`, which only checks. A scrub records its outcome only in a catalog of the present format. `scrub --trust-store` must rewrite marks and runs, so it still upgrades, and now says so.

**Test.** `tests/state/test_earlier_homes.py::test_a_scrub_and_a_backup_change_neither_the_catalog_nor_the_store`, on homes of three releases.

**Cost.** None.
