"""Calling a function as a machine would whose processor has neither AVX2 nor FMA."""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

OLD_PROCESSOR = {
    "OPENBLAS_CORETYPE": "Sandybridge",
    "NPY_DISABLE_CPU_FEATURES": "X86_V3 X86_V4 AVX512_ICL AVX512_SPR",
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA",
}
_CALL = "import pickle as p, sys; f, a = p.load(sys.stdin.buffer); p.dump(f(*a), sys.stdout.buffer)"


def on_old_processor(function: Callable[..., Any], *arguments: Any) -> Any:
    """Return the result of a function that another process can import."""
    done = subprocess.run(
        [sys.executable, "-c", _CALL],
        input=pickle.dumps((function, arguments)),
        stdout=subprocess.PIPE,
        env=os.environ | OLD_PROCESSOR,
        cwd=Path(__file__).parents[2],
        check=True,
    )
    return pickle.loads(done.stdout)
