"""Builds the native modules. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from pybind11.setup_helpers import Pybind11Extension
from setuptools import setup

NATIVE = "src/skyfacet/transform/native"
SHARED = "src/skyfacet/native"

# No -march: a module holds a version of each loop for each instruction set.
FLAGS = [
    "-O3",
    "-fopenmp-simd",
    "-fno-math-errno",
    "-fno-trapping-math",
    "-fno-strict-aliasing",
    "-fno-wrapv",  # Python's own flag would keep loops over int indices scalar
    "-fno-tree-loop-distribute-patterns",  # short stretches are cleared faster inline
    "-Wno-psabi",
]

setup(
    ext_modules=[
        Pybind11Extension(
            "skyfacet.transform._native",
            [f"{NATIVE}/module.cpp"],
            include_dirs=[SHARED],
            depends=sorted(map(str, Path(NATIVE).glob("*.hpp"))),
            cxx_std=17,
            extra_compile_args=[*FLAGS],
        ),
        Pybind11Extension(
            "skyfacet.science.calibration._loops",
            ["src/skyfacet/science/calibration/native/gain_loops.cpp"],
            include_dirs=[SHARED],
            cxx_std=17,
            extra_compile_args=[*FLAGS],
        ),
        Pybind11Extension(
            "skyfacet.science.deconvolution._profiles",
            ["src/skyfacet/science/deconvolution/native/profiles.cpp"],
            cxx_std=17,
            extra_compile_args=[*FLAGS],
        ),
        Pybind11Extension(
            "skyfacet.data._sums",
            ["src/skyfacet/data/native/weight_sums.cpp"],
            cxx_std=17,
            extra_compile_args=[*FLAGS],
        ),
    ]
)
