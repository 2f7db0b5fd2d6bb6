# A fence stayed while another machine was silent, and stopped the store

Scripts: `site/fence-outlasts-a-silent-machine`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With one of three OSDs fenced and another silent, every put failed for the 102 s that we watched.

**Cause.** Ceph marks an OSD down only when two others report it, and one was left. The watcher looked only for OSDs that were marked down, and for three states of a placement group.

**Fix.** A prober lifts every fence when an OSD that Ceph counts on leaves a probe unanswered for 3 s. A fence also ends if for 15 s no manager has shown every placement group to be serving. The same put then worked after 6 s. A machine that was only silent still earns longer fences, since a probe cannot tell it from a stuck disk, but they no longer stop the store.

**Test.** `tests/site/test_fences.py`

**Cost.** A slow OSD is let back early when a second one stalls, or when there is no manager.
