# Members that were added with `--bootstrap` founded a second, empty catalog

Scripts: none. State: fixed.

Found by: a lead of an independent tester of the operator's tools.

**How it showed.** A site of one etcd member grew to three, and the new two were given `--bootstrap`. They made a cluster of their own, without the first one's keys, and `site status` succeeded. Nodes would have used both.
New monitors also founded, but in the one trial they then took the first one's maps. Without the flag they joined on Ceph's usual ports, and not on the site's `port`.

**Cause.** A voter asked only whether anyone had heard of it, and not whether anyone had a cluster. `status` asked only whether each member had some quorum.

**Fix.** A founder records a checksum of the list of voters. Nobody founds beside a disk that has another checksum or none, and such a voter joins as an empty one does. A monitor is told its address.
`status` fails if a member's cluster is not the one in the site's file, or Ceph has a monitor that the file lacks.
That also covers shrinking, which founds nothing: voters that were only taken out of the file still count towards the quorum, so stopping them would stop the site.

**Test.** `tests/site/test_growth.py`. A site of three machines with etcd and Ceph was also founded by 30df955 and upgraded in turn. It lost all its power, had a machine replaced,
grew to four voters with `--bootstrap`, and shrank to three as docs/storage.md says. `status` succeeded after each step, and its data were kept.

**Cost.** The record and the testimony have one more field, which earlier versions ignore. All the founders of a new site must run this version, and list the same voters.

**What is left.** A site that has already split is named by `status`, but not mended: its two catalogs cannot be merged. A monitor that crashes while it founds a site, between making its disk and its record, may keep the others from founding: empty the folders and begin again.
