"""The web page's own files. They hold nothing about the cluster, so they need no token."""

from functools import cache
from pathlib import Path

from fastapi import APIRouter, Request, Response
from starlette.types import Scope

_FOLDER = Path(__file__).with_name("static")
_MEDIA_TYPES = {
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
    ".txt": "text/plain",
}
_FILES = {"/": _FOLDER / "index.html"} | {
    f"/static/{path.relative_to(_FOLDER)}": path
    for path in _FOLDER.rglob("*")
    if path.suffix in _MEDIA_TYPES
}
# OpenSeadragon adds one style rule of its own.
_OPENSEADRAGON_STYLE = "sha256-9xTiqzfwFaL2SGb1rmr8gysEwVVjIvqWAgmZgqFqpEE="
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; connect-src 'self'; img-src 'self'; "
        f"style-src 'self' '{_OPENSEADRAGON_STYLE}'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}

_contents = cache(Path.read_bytes)

router = APIRouter(include_in_schema=False)


def is_public(scope: Scope) -> bool:
    return scope["method"] == "GET" and scope["path"] in _FILES


async def get_file(request: Request) -> Response:
    path = _FILES[request.scope["path"]]
    media_type = _MEDIA_TYPES.get(path.suffix, "text/html")
    return Response(_contents(path), headers=_HEADERS, media_type=media_type)


for _path in _FILES:
    router.add_api_route(_path, get_file)
