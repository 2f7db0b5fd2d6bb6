"""The digest of a run's rules follows all the code that computes, and none of its prose."""

import ast
import io
import shutil
import tokenize

import pytest

from skyfacet.state.cluster import builds
from skyfacet.state.cluster.rules import (
    PACKAGE,
    cpp_code,
    own_rules,
    python_code,
    rules_of,
    sources_in,
)


@pytest.fixture(scope="module")
def copy(tmp_path_factory):
    unwanted = shutil.ignore_patterns("*.so", "__pycache__", "static")
    return shutil.copytree(PACKAGE, tmp_path_factory.mktemp("copy") / "skyfacet", ignore=unwanted)


def digests_after(copy, monkeypatch, name, added):
    """Return the rules and the build of the copy, while one file has some more text."""
    path = copy / name
    path.parent.mkdir(parents=True, exist_ok=True)
    before = path.read_text() if path.exists() else None
    path.write_text((before or "") + added)
    try:
        with monkeypatch.context() as patch:
            patch.setattr(builds, "PACKAGE", copy)
            return rules_of(copy), builds.own_build.__wrapped__()
    finally:
        path.unlink() if before is None else path.write_text(before)


@pytest.mark.parametrize(
    ("name", "added", "restarts"),
    [
        ("transform/native/module.cpp", "int other;\n", True),
        ("native/lanes.hpp", "int other;\n", True),
        ("science/weighting/__init__.py", "OTHER = 1\n", True),
        ("screens/native/taps.hpp", "int other;\n", True),
        ("transform/native/module.cpp", "\n// It's so.\n/* And\n so. */\n", False),
        ("science/weighting/__init__.py", '\n# It\'s so.\n"""And (\nso."""\n', False),
        ("cli/__init__.py", "OTHER = 1\n", False),
    ],
)
def test_only_code_that_computes_restarts_runs(copy, monkeypatch, name, added, restarts):
    rules, build = digests_after(copy, monkeypatch, name, added)
    assert (rules != own_rules()) == restarts
    assert build != builds.own_build()
    assert digests_after(copy, monkeypatch, "errors.py", "") == (own_rules(), builds.own_build())


@pytest.mark.parametrize(
    ("strip", "template"),
    [
        (python_code, b'a = "# %b"'),
        (python_code, b'a = "\\"# %b"'),
        (python_code, b"a = '''\n# %b\n'''"),
        (python_code, b'a = f(\n    """%b"""\n)'),
        (python_code, b'a = \\\n    """%b"""'),
        (python_code, b'a = 1  # """\nb = %b2\n# """'),
        (python_code, b'a = """\n%b\n"""'),
        (python_code, b"if a:\n b\n%bc"),
        (cpp_code, b'f("// %b");'),
        (cpp_code, b'f(\'"\', "/* %b */");'),
        (cpp_code, b"f(1'000, '\"', \"//%b\");"),
        (cpp_code, b'f(R"x(" //\n%b\n)x");'),
        (cpp_code, b"// /*\nint%b a; // */"),
    ],
)
def test_code_that_looks_like_prose_counts(strip, template):
    assert len({strip(template % each) for each in (b"", b" ", b"1")}) == 3


def test_stripping_agrees_with_pythons_own_parser():
    for source in (each for each in sources_in(PACKAGE / "workflows") if each.suffix == ".py"):
        lines = (text := source.read_text()).split("\n")
        for token in tokenize.generate_tokens(io.StringIO(text).readline):
            if token.type == tokenize.COMMENT:
                lines[token.start[0] - 1] = token.line[: token.start[1]]
        for node in ast.walk(ast.parse(text)):
            if isinstance(node, ast.Expr) and isinstance(getattr(node.value, "value", 0), str):
                own = slice(node.lineno - 1, node.end_lineno)
                lines[own] = [""] * len(lines[own])
        stripped = python_code(text.encode()).decode()
        assert stripped.split("\n") == [each.rstrip() for each in lines if each.strip()]
