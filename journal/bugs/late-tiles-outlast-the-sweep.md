# Tiles that a woken node stored after the sweep stayed for ever

State: fixed.

Found by: the campaign on S3, with seed 9101.

**How it showed.** A complete clean had 30 tiles in the store, and named 28. Nobody was charged for the other two. Had the run been deleted by then, nothing would ever have removed them.

**Cause.** A node was paused just before its worker stored them. Others finished the run, and it was swept. The node woke 19 s after the run's end, and its worker wrote before its supervisor killed it. Each folder was cleared only once.

**Fix.** When a silent node reports again, the leader clears again whatever was swept or deleted since that node's last report.

**Test.** `tests/simulation/test_late_writes.py`

**Cost.** The leader lists the versions of the nodes' reports every five seconds. A node's return costs one more listing of each such folder.

**Not covered.** An orphan can still stay until its run is deleted, if the leader changes just as the node wakes, or if the network delivers a dead worker's write over five seconds after the run's end.
