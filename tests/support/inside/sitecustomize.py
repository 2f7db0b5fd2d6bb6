"""Python imports this at start-up. It lets tests hold back the passes of any workers."""

import sys

is_rays_worker = any(each.endswith("default_worker.py") for each in sys.orig_argv[1:2])
if is_rays_worker or "skyfacet.embedded" in sys.orig_argv:
    from tests.support import holds

    holds.install()
