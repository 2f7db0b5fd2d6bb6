"""Python imports this at start-up, in every process that has this folder on its PYTHONPATH."""

import os
import sys
from pathlib import Path

if "SKYFACET_DROPPED" in os.environ and any("default_worker" in word for word in sys.orig_argv):
    from benchmarks.dropping import install

    install(Path(os.environ["SKYFACET_DROPPED"]))
