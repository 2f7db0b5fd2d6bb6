# A job that writes planes did not outlast a long restart

Script: `cube-job-dies-in-a-restart`. State: fixed.

Found by: an independent review of commit 61a1122a.

**How it showed.** The cluster was away for 135 s while `invert -o` was writing planes. The run completed, but the command exited 1 with most planes unwritten.

**Cause.** It waited through an outage only while it listed the finished planes, and not while it read one.

**Fix.** Both writers of planes share one loop. If a plane's download fails for an outage, it waits until the cluster answers and writes that plane again, up to five times.

**Test.** `tests/cubes/test_commands.py::test_a_plane_is_written_though_an_outage_outlasts_its_download`

**Cost.** None.
