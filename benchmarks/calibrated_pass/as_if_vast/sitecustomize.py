"""Plan every pass as the true run's is planned, with one sub-band in each unit.

The service does so only from 16,384 pixels or 100,000 chunks, and dense data of that size would
not fit on one machine. Python imports this in every process that has its folder on PYTHONPATH.
"""

import os
import traceback

try:
    from skyfacet.data.sky import ImageGeometry
    from skyfacet.planning import sub_bands

    sub_bands.VAST_IMAGE = 0
    assert sub_bands.is_vast(1, ImageGeometry(32, 1e-4))
except Exception:  # Python would carry on, and the benchmark would time another path
    traceback.print_exc()
    os._exit(1)
