"""The rules by which a run chooses and carries out its steps, named by a digest of their code.

A workflow is replayed against its earlier steps, and a cube's planes are made one by one. Under
other rules, either would be a mixture of two methods. So such a run records the rules that it began
with, and begins again under any others.

The digest is of the Python and C++ sources, which a wheel has too, without comments and docstrings.
Compiled modules would differ from one machine's compiler to the next.
"""

import hashlib
import os
import re
import select
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import skyfacet
from skyfacet.system.forking import Fork

PACKAGE = Path(skyfacet.__file__).parent

# What is left out is listed, so that a new package counts until it is known not to compute.
_WITHOUT_RULES = {
    *("cli", "client", "service", "api", "admission", "reporting", "formats", "upgrades"),
    *(
        "site",
        "node",
        "embedded",
        "coordinator",
        "scheduler",
        "workers",
        "runtime",
        "planning",
        "state",
    ),
    *("store", "catalog", "network", "system"),
    *("__init__.py", "__main__.py", "errors.py", "imaging.py", "reference.py"),
}
_FORK_SECONDS = 0.2  # that it is waited for
_SUFFIXES = ".py", ".cpp", ".hpp", ".c", ".h"

# Each matches a comment or a literal. Parsing the sources would take a second.
_QUOTED = rb""""[^"\\\n]*(?:\\.[^"\\\n]*)*" | '[^'\\\n]*(?:\\.[^'\\\n]*)*'"""
_IN_PYTHON = re.compile(
    rb"""(\#[^\n]* | "{3}(?:[^"\\]+|\\.|"(?!""))*+"{3} | '{3}(?:[^'\\]+|\\.|'(?!''))*+'{3} | %b)"""
    % _QUOTED,
    re.DOTALL | re.VERBOSE,
)
_IN_CPP = re.compile(
    rb"""//[^\n]* | /\*.*?\*/ | (R"(\w*)\(.*?\)\2" | \d'\w[\w']* | %b)""" % _QUOTED,
    re.DOTALL | re.VERBOSE,
)

_own = ""


def own_rules() -> str:
    global _own
    _own = _own or rules_of(PACKAGE)
    return _own


@contextmanager
def finding_own_rules() -> Iterator[None]:
    """Have a fork find them during the block, since that takes a tenth of a second.

    This process must have one thread, and reap its children. If the fork fails, nothing is lost.
    """
    global _own
    near, far = os.pipe()
    with suppress(OSError):
        Fork("rules", lambda: os.write(far, own_rules().encode()), [far])
    os.close(far)
    with os.fdopen(near) as answer:
        yield
        _own = answer.read() if select.select([near], [], [], _FORK_SECONDS)[0] else ""


def rules_of(package: Path) -> str:
    """Return a short digest of the code that computes, in a copy of Skyfacet's package."""
    digest = hashlib.sha256()
    for part in sorted(package.iterdir()):
        for source in () if part.name in _WITHOUT_RULES else sources_in(part):
            strip = python_code if source.suffix == ".py" else cpp_code
            digest.update(strip(source.read_bytes()) + b"\0")
    return digest.hexdigest()[:12]


def sources_in(path: Path) -> Iterator[Path]:
    """Yield, in order, every file of Python or C++ that is at or below a path."""
    if path.name.startswith((".", "__pycache__")):
        return
    if path.suffix in _SUFFIXES:
        yield path
    elif path.is_dir():
        for each in sorted(path.iterdir()):
            yield from sources_in(each)


def python_code(source: bytes) -> bytes:
    """Return a module without its comments, docstrings and blank lines."""
    pieces, kept, depth = _IN_PYTHON.split(b"\n" + source), [], 0
    for code, found in zip(pieces[::2], [*pieces[1::2], b""], strict=True):
        depth += sum(map(code.count, b"([{")) - sum(map(code.count, b")]}"))
        before = code.rstrip(b" ")
        is_statement = not depth and before.endswith(b"\n") and not before.endswith(b"\\\n")
        is_prose = found.startswith(b"#") or (is_statement and found.startswith(b'"""'))
        kept += [code] if is_prose else [code, _on_one_line(found)]
    return _without_blanks(b"".join(kept))


def cpp_code(source: bytes) -> bytes:
    """Return a file of C++ without its comments and blank lines."""
    return _without_blanks(_IN_CPP.sub(lambda found: _on_one_line(found[1] or b" "), source))


def _on_one_line(literal: bytes) -> bytes:
    return literal.replace(b"\n", b"\0")  # so that its own blank lines are kept


def _without_blanks(code: bytes) -> bytes:
    return b"\n".join(filter(None, map(bytes.rstrip, code.split(b"\n"))))
