# A thousand nodes

**The question.** Do Ray, etcd and the dispatch hold at 1,000 nodes and 8,000 workers, through three passes, a lost leader and small runs beside them?
The most so far were [500 nodes with 976 workers](five-hundred-machines.md). The rehearsal gives Ray's head and etcd no limits, so it cannot tell.
Nor can one machine: an idle node of eight workers takes 0.63 GB and 425 threads, so ours holds under 200.

**The smallest cluster.** A gridder of a small image needs about 170 MB, so a machine of 8 cores and 31 GiB can hold 16 such nodes. That makes 63 machines,
and a few more for the leaders, etcd, Ceph and the facets' hosts, which must not be crowded if their load is to mean anything.
