"""Turning errors into HTTP responses, each with the error's name and a sentence of advice."""

import math

from fastapi import FastAPI, Request
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse
from starlette.concurrency import run_in_threadpool
from starlette.exceptions import HTTPException

from skyfacet.api.commands import FENCE_HEADER
from skyfacet.api.schemas import ERRORS, FencedError, Problem, explain
from skyfacet.errors import (
    BadInputError,
    DamagedError,
    NotFoundError,
    SkyfacetError,
    UnauthorisedError,
    UnavailableError,
)
from skyfacet.service.context import Context
from skyfacet.state.runs import folders_of

_WIRE = {kind: (name, status) for name, (kind, status) in ERRORS.items()}


def problem(error: SkyfacetError, status: int | None = None) -> JSONResponse:
    known = (_WIRE[kind] for kind in type(error).__mro__ if kind in _WIRE)
    name, usual_status = next(known, _WIRE[BadInputError])
    headers = {}
    if isinstance(error, UnavailableError):
        headers["Retry-After"] = str(math.ceil(error.retry_after))
    if isinstance(error, FencedError):
        headers[FENCE_HEADER] = str(error.fence)
    if isinstance(error, UnauthorisedError):
        headers["WWW-Authenticate"] = "Bearer"
    body = Problem(error=name, message=str(error)).model_dump()
    return JSONResponse(body, status or usual_status, headers)


def _require_not_deleted(context: Context, error: DamagedError) -> None:
    """Raise `NotFoundError` if a deletion has overtaken the read that found damage."""
    for place in folders_of(*(ref for ref, _ in error.ranges)):
        if context.catalog.get(f"deleted/{place}"):
            raise NotFoundError(f"What this request reads, in {place}, has been deleted.")


def answer_errors_with_problems(app: FastAPI) -> None:
    @app.exception_handler(SkyfacetError)
    async def ours(request: Request, error: SkyfacetError) -> JSONResponse:
        if isinstance(error, DamagedError):
            try:
                await run_in_threadpool(_require_not_deleted, request.app.state.context, error)
                await request.app.state.opinions.confirm(error)
            except SkyfacetError as doubt:
                return problem(doubt)
        return problem(error)

    @app.exception_handler(RequestValidationError)
    async def invalid(request: Request, error: RequestValidationError) -> JSONResponse:
        return problem(explain(error.errors()))

    @app.exception_handler(HTTPException)
    async def of_http(request: Request, error: HTTPException) -> JSONResponse:
        kind = {404: NotFoundError, 408: UnavailableError}.get(error.status_code, BadInputError)
        response = problem(kind(f"{error.detail}: see /openapi.json."), error.status_code)
        response.headers.update(error.headers or {})
        return response
