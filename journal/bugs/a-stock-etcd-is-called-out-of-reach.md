# A commit that was too large for a site's own etcd passed for an outage

Scripts: `services/a-stock-etcd-is-called-out-of-reach-for-a-long-source-list`. State: fixed.

Found by: an independent tester.

**How it showed.** With etcd's default settings, a predict of 4,096 Gaussians was still being tried after 100 s, and said that the catalog was out of reach.

**Cause.** etcd takes 1.5 MiB in a request unless it is told otherwise, and only our own launcher tells it. Every error of etcd's was taken for an outage. A run's record could also outgrow that limit after the run had been accepted.

**Fix.** A request that is too large, or has too many operations, is refused at once, with the setting that would allow it. Before a run whose record could pass 1.5 MiB is accepted, a commit of that size is tried, on a condition that cannot hold.

Errors of authentication are still outwaited, with etcd's reason. An operator can mend those while the runs wait.

**Test.** `tests/catalog/test_etcd_catalog.py::test_a_commit_that_a_stock_etcd_can_never_take_is_no_outage`, and the test after it.

**Cost.** Such a run's submission writes up to 8 MiB more to etcd's log. Without the setting, such a list is drawn on an image, as the client does whenever a direct sum is refused. The script's predict completes so.
