# SeaweedFS could not copy a volume that was being written when its disk filled

Scripts: none, since the audit saw it once. State: open.

Found by: the independent audit of the promises.

**How it showed.** The store filled, and 35 s later a volume server lost its disk. `skyfacet site repair` then failed for one volume, and ended with a traceback. Every chunk that was read came back.

**Cause.** The full disk had left objects in that volume's data that its index lacked, and SeaweedFS refuses a copy whose count differs from the original's.

**Fix.** The failure is now reported in one sentence, but the copy is still not made. A volume server rebuilds its index when it starts, so restarting the one that holds the last copy should help. That has not been tried.

**Test.** None yet, since it has not been reproduced.

**Cost.** None.
