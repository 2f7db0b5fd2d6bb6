# A SeaweedFS master with an empty disk gave out a volume's number again

Scripts: `seaweed-empty-master-reuses-volume-numbers`. State: closed, with the launcher.

Found by: an independent tester of the operator's tools.

**How it showed.** The master's machine was replaced while another volume server was off. A new volume got the number of one on that server. `site repair` took them for copies, and deleted 12 of 218 objects of a sealed observation.

**Cause.** The highest number was kept only on the masters' disks. An empty or old one counted on from the volume servers that had joined so far.

**Fix.** No master's disk is trusted. At every start the launcher asks each volume server for its volumes, and writes the highest number into the master's Raft snapshot (`site/seaweed_numbers.py`).
A volume server does not start without a master, so until all have answered the launcher runs one that may not make volumes. `site status` fails meanwhile.
[A repair no longer deletes what only one copy has](seaweed-repair-deletes-the-current-copies.md), which protects a store whose numbers were already used twice.

The script's sender now gives up, since it waits to bring the other server back until the ingest has ended, and no volume can be written before. It was run again with that server returning during the ingest.

**Test.** `tests/store/test_seaweed_numbers.py`

**Cost.** If a master starts while a volume server is away, and then leads, writes stop once no existing volume can take them. That lasts until the server is back, replaced, or taken out of the site's file.
When a whole site starts, each master starts twice. The launcher needs `--volumes`, and knows the format of the snapshot in SeaweedFS 4.48, which the tests check.

**What that left.** A volume that is missing from every server that answers, as when two disks are not mounted, can still lose its number if the master's disk is lost too.

**Closed.** Skyfacet no longer runs SeaweedFS, so this code and its tests are gone. [The runbook](../../docs/runbook.md#leaving-seaweedfs) says how to move a site.
