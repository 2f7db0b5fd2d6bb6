"""Builds the native modules. Everything else about the package is in pyproject.toml.

A package that has a folder `native/` has a module `_native`. It is made from that folder's
module.cpp and, if there is a loops.hpp, from a version of those loops for each instruction set.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pybind11.setup_helpers import Pybind11Extension
from setuptools import setup
from setuptools.command.build_ext import build_ext
from setuptools.modified import newer_group

SHARED = Path("src/skyfacet/native")
VECTOR_BYTES = 64, 32, 16

# No -march: a module chooses among its versions as it is imported.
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


def native_modules() -> list[Pybind11Extension]:
    """List the modules, with the largest first, so that the longest compiles start first."""
    folders = [source.parent for source in sorted(Path("src").glob("**/native/module.cpp"))]
    folders.sort(key=lambda folder: -sum(path.stat().st_size for path in folder.iterdir()))
    return [
        Pybind11Extension(
            ".".join([*folder.parts[1:-1], "_native"]),
            [str(folder / "module.cpp")],
            include_dirs=[str(folder), str(SHARED)],
            depends=["setup.py", *map(str, [*folder.iterdir(), *SHARED.iterdir()])],
            cxx_std=17,
            extra_compile_args=[*FLAGS],
        )
        for folder in folders
    ]


class ParallelBuild(build_ext):
    """Compiles the parts of all the modules that are out of date, one on each core."""

    def build_extensions(self) -> None:
        cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
        pool = ThreadPoolExecutor(self.parallel or cores)
        try:
            compiling = [
                (module, [pool.submit(self._compile, module, *part) for part in _parts(module)])
                for module in self.extensions
                if self.force or newer_group(module.depends, self.get_ext_fullpath(module.name))
            ]
            for module, parts in compiling:
                objects = [part.result() for part in parts]
                path = self.get_ext_fullpath(module.name)
                self.compiler.link_shared_object(
                    objects, path, extra_postargs=module.extra_link_args, target_lang="c++"
                )
        finally:
            pool.shutdown(cancel_futures=True)

    def _compile(self, module: Pybind11Extension, source: str, vector_bytes: int) -> str:
        [compiled] = self.compiler.compile(
            [source],
            output_dir=f"{self.build_temp}/{module.name}/{vector_bytes}",
            macros=[("VECTOR_BYTES", str(vector_bytes))],
            include_dirs=module.include_dirs,
            extra_postargs=module.extra_compile_args,
        )
        return compiled


def _parts(module: Pybind11Extension) -> list[tuple[str, int]]:
    """List each source of a module, with the bytes of the vectors that it is compiled for."""
    [bindings] = module.sources
    widths = VECTOR_BYTES if Path(bindings).with_name("loops.hpp").exists() else ()
    return [*((str(SHARED / "version.cpp"), width) for width in widths), (bindings, 16)]


setup(
    # The Makefile compiles them once, beside the work of pip, which would do so for each extra.
    ext_modules=[] if os.environ.get("SKYFACET_WITHOUT_NATIVE") else native_modules(),
    cmdclass={"build_ext": ParallelBuild},
)
