"""A failover waits for a new coordinator to start, and a lost worker for its replacement."""

import subprocess
import sys

SLOW_TO_IMPORT = {"scipy.linalg", "scipy.ndimage", "scipy.optimize", "scipy.sparse", "astropy"}


def test_coordinators_and_workers_start_without_the_slow_libraries() -> None:
    code = "import sys, skyfacet.coordinator.__main__; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", code], text=True).split())
    assert {"skyfacet.workers.gridder", "skyfacet.workers.facet_worker"} <= loaded
    assert not loaded & SLOW_TO_IMPORT
