"""Python imports this at start-up. It lets tests hold back passes, and keep a leader in place."""

import os
import sys

is_rays_worker = any(each.endswith("default_worker.py") for each in sys.orig_argv[1:2])
if is_rays_worker or "skyfacet.embedded" in sys.orig_argv:
    from tests.support import holds

    holds.install()
if "skyfacet.node.supervisor" in sys.orig_argv and "SKYFACET_TEST_LEADER_STAYS" in os.environ:
    from skyfacet.node import membership

    membership.should_give_way = lambda *_: False
