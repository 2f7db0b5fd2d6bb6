"""Python imports this at start-up. It lets tests hold back the passes of Ray's workers."""

import sys

if any(each.endswith("default_worker.py") for each in sys.orig_argv[1:2]):
    from tests.support import holds

    holds.install()
