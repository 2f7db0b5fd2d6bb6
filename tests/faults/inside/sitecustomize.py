"""Python imports this at start-up, in every process that has this folder on its PYTHONPATH."""

import os
import traceback

try:
    from tests.faults.inside import hooks

    hooks.install()
except Exception:  # Python would carry on without the hooks, and the campaign would prove less
    traceback.print_exc()
    os._exit(1)
