"""The options that the documents name exist."""

import re
import subprocess
from pathlib import Path

import pytest
import typer
from typer.testing import CliRunner

from skyfacet import __version__
from skyfacet.cli import app

ROOT = Path(__file__).parents[2]
COMMANDS = typer.main.get_command(app).commands


def options_of(command):
    if hasattr(command, "commands"):
        return set().union(*map(options_of, command.commands.values()))
    return {flag for each in command.params for flag in each.opts + each.secondary_opts}


def flags_in(code):
    return set(re.findall(r"(?<!\S)--?[a-z][a-z-]*", code))


@pytest.mark.parametrize("name", COMMANDS)
def test_every_command_has_help(name):
    result = CliRunner().invoke(app, [name, "--help"])
    assert result.exit_code == 0 and f" {name} " in result.output and "…" not in result.output


def test_the_version_is_shown():
    assert CliRunner().invoke(app, ["--version"]).output == f"{__version__}\n"


def test_the_table_from_wsclean_s_options_to_ours():
    page = (ROOT / "docs" / "wsclean.md").read_text()
    rows = re.findall(r"^\| (`-.*?) \| (.*?) \|", page, re.M)
    assert len(rows) > 30
    theirs = flags_in(subprocess.run(["wsclean", "--help"], capture_output=True, text=True).stdout)
    for left, right in rows:
        assert flags_in(left.replace("`", " ")) <= theirs
        for code in re.findall("`(.*?)`", right):
            command = code.split()[0] if code[0].isalpha() else "invert"
            assert flags_in(code) <= options_of(COMMANDS[command]), code


@pytest.mark.parametrize(
    "page", [ROOT / "README.md", *ROOT.glob("docs/*.md")], ids=lambda p: p.name
)
def test_every_command_that_a_page_shows(page):
    text = page.read_text().replace("\\\n", " ")
    for name, rest in re.findall(r"(?:^ *|`)skyfacet ([a-z][a-z-]*)([^`#|&$\n]*)", text, re.M):
        assert flags_in(rest) <= options_of(COMMANDS[name]) | {"--help"}, f"{name}{rest}"
