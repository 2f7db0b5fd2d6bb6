"""Reusing the pages of freed arrays, in a process of its own, since that changes its malloc."""

import platform
import subprocess
import sys

import pytest

_SCRIPT = """
import numpy as np, psutil
from skyfacet.system.allocator import BufferReuse

def kept():
    arrays = [np.ones(2**24, np.uint8) for _ in range(16)]
    del arrays
    return (psutil.Process().memory_info().rss - before) >> 20

reuse, before = BufferReuse(2**27), psutil.Process().memory_info().rss
with reuse:
    with reuse:
        pass
    print(kept())
print((psutil.Process().memory_info().rss - before) >> 20, kept())
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="it tunes glibc's malloc")
def test_freed_arrays_stay_until_the_last_user_leaves_and_no_longer() -> None:
    output = subprocess.check_output([sys.executable, "-c", _SCRIPT])
    within, on_leaving, afterwards = map(int, output.split())
    assert within > 250 and on_leaving < 32 and afterwards < 96
