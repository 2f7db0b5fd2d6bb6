"""MkDocs hooks. They lay the site out as the repository is, so that the same links work in both,
and they write the reference for the command and the HTTP API from the code.
"""

import inspect
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory

import typer
from mkdocs.structure.files import File, Files

from skyfacet.cli import app
from skyfacet.client.notebook import Cluster
from skyfacet.data.options import option_in, options_of
from skyfacet.service.app import create_app
from skyfacet.state.backends import open_catalog, open_store

ROOT = Path(__file__).parent.parent
PUBLISHED = (
    *("README.md", "LICENSE", "docs/**/*.md", "docs/figures/*.py", "docs/**/*.png"),
    "journal/**/*.md",
    *("SECURITY.md", "CONTRIBUTING.md", "CHANGELOG.md", "examples/*.yml"),
    *(
        "src/skyfacet/site/templates/**/*.*",
        "src/skyfacet/site/templates/environment",
        "src/skyfacet/service/viewer/static/logo.svg",
    ),
)


def on_files(files: Files, config) -> Files:
    of_theme = [file for file in files if file.src_dir != config.docs_dir]
    paths = sorted(path.relative_to(ROOT) for pattern in PUBLISHED for path in ROOT.glob(pattern))
    return Files(of_theme + [File(str(path), str(ROOT), config.site_dir, False) for path in paths])


def on_page_markdown(markdown: str, **_) -> str:
    for name, write in {"commands": _commands, "keywords": _keywords, "routes": _routes}.items():
        marker = f"<!-- {name} -->"
        if marker in markdown:
            markdown = markdown.replace(marker, "\n\n".join(write()))
    return markdown


def _commands(command=None, words: str = "skyfacet") -> Iterator[str]:
    command = command or typer.main.get_command(app)
    if hasattr(command, "commands"):
        for name, inner in command.commands.items():
            yield from _commands(inner, f"{words} {name}")
        return
    context = typer.Context(command)
    yield f"## {words.removeprefix('skyfacet ')}"
    yield f"    {words} {' '.join(command.collect_usage_pieces(context))}"
    yield inspect.cleandoc(command.help)
    records = filter(None, (each.get_help_record(context) for each in command.params))
    yield _table(["", ""], ([f"`{flags}`", _literal(text)] for flags, text in records))


def _keywords() -> Iterator[str]:
    for job in (Cluster.invert, Cluster.predict, Cluster.solve, Cluster.selfcal):
        yield f"### Keywords of {job.__name__}"
        options = options_of(job).items()
        rows = (
            [f"`{name}`", f"`{each.default!r}`", option_in(each).help] for name, each in options
        )
        yield _table(["keyword", "default", ""], rows)


def _literal(help: str) -> str:
    return re.sub(r"\\?\[", r"\\[", help)


def _routes() -> Iterator[str]:
    with TemporaryDirectory() as folder:
        backends = open_catalog(f"sqlite://{folder}/catalog"), open_store(f"{folder}/store")
        document = create_app(*backends, "token").openapi()
    yield "## Routes"
    for path, methods in sorted(document["paths"].items()):
        for method, route in methods.items():
            yield f"### {method.upper()} {path}".replace("{", "\\{")
            yield route.get("description", "")
            yield _table(["", "type", ""], _exchanged(route))
    yield "## Types"
    for name, schema in document["components"]["schemas"].items():
        yield f"### {name}"
        yield schema.get("description", "")
        fields = schema.get("properties", {}).items()
        yield _table(["field", "type", ""], (_field(key, each) for key, each in fields))


def _exchanged(route: dict) -> Iterator[list[str]]:
    for each in route.get("parameters", ()):
        name, *rest = _field(each["name"], each["schema"])
        yield [f"{name} in the {each['in']}", *rest]
    bodies = {"the body": route["requestBody"]} if "requestBody" in route else {}
    bodies |= {f"answer {code}": each for code, each in route["responses"].items() if code < "3"}
    for name, body in bodies.items():
        types = (_type(each.get("schema", {})) for each in body.get("content", {}).values())
        yield [name, " or ".join(types), ""]


def _field(name: str, schema: dict) -> list[str]:
    default = f" Default: `{schema['default']}`." if "default" in schema else ""
    return [f"`{name}`", _type(schema), schema.get("description", "") + default]


def _type(schema: dict) -> str:
    if "$ref" in schema:
        name = schema["$ref"].rpartition("/")[2]
        return f"[{name}](#{name.lower()})"
    if choices := schema.get("anyOf", schema.get("oneOf")):
        return " or ".join(map(_type, choices))
    if values := schema.get("enum", [schema["const"]] if "const" in schema else []):
        return ", ".join(f"`{each}`" for each in values)
    if "prefixItems" in schema:
        return f"({', '.join(map(_type, schema['prefixItems']))})"
    if "items" in schema:
        return f"list of {_type(schema['items'])}"
    return schema.get("format", schema.get("type", "any"))


def _table(headings: list[str], rows: Iterable[list[str]]) -> str:
    rows = [*rows]
    lines = [headings, ["---"] * len(headings), *rows] if rows else []
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)
