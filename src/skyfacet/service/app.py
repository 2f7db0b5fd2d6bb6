"""Building the FastAPI application from its routes and middleware."""

from collections.abc import Callable

from fastapi import APIRouter, Depends, FastAPI

from skyfacet import __version__
from skyfacet.api.schemas import NodeInfo, Problem
from skyfacet.catalog import Catalog
from skyfacet.service import viewer
from skyfacet.service.access.callers import Authenticator
from skyfacet.service.access.gatekeeper import Gatekeeper
from skyfacet.service.context import BackendUrls, Context, Shared
from skyfacet.service.limits import Limits
from skyfacet.service.problems import answer_errors_with_problems
from skyfacet.service.routes import (
    deletion,
    drains,
    extents,
    fences,
    gains,
    maps,
    metrics,
    models,
    observations,
    pages,
    predictions,
    results,
    runs,
    spectrum,
    users,
)
from skyfacet.service.second_opinions import SecondOpinions
from skyfacet.service.traffic import RequestCounters, RequestMeter
from skyfacet.service.viewer import page
from skyfacet.state.cluster.nodes import all_nodes
from skyfacet.state.cluster.users import Users
from skyfacet.store import Store

_PROBLEM = {"model": Problem, "description": "A refusal. Retry if it carries Retry-After."}

cluster = APIRouter(tags=["cluster"])


@cluster.get("/health", status_code=204)
async def check_health() -> None:
    """Check that this API process answers. It asks nothing of the catalog or the store."""


@cluster.get("/nodes")
def list_nodes(context: Shared, silent: bool = False) -> list[NodeInfo]:
    """List the nodes that have reported lately, and with `silent` also those that have stopped.

    Any of their URLs serves this API.
    """
    roll = drains.ClusterSnapshot(context.catalog)
    alive, set_aside = {node.name for node in roll.live}, context.runs.standing().set_aside
    return [
        NodeInfo(
            **vars(node),
            leader=roll.leads(node.name),
            state=roll.state(node.name),
            alive=node.name in alive,
            set_aside=set_aside.get(node.name),
        )
        for node in (all_nodes(context.catalog) if silent else roll.live)
    ]


def create_app(
    catalog: Catalog,
    store: Store,
    token: str,
    limits: Limits | None = None,
    urls: BackendUrls | None = None,
    start_secret: str | None = None,
    node: str = "",
    has_engine: Callable[[], bool] = lambda: True,
) -> FastAPI:
    """Build the HTTP API's application.

    Give the backends' `urls` too, so that it plans in processes that it can kill. With a
    `start_secret`, browsers stay signed in only for as long as it is the same. Give the name of its
    `node`, if any, so that it does not ask itself for a second opinion. A command's own API asks
    `has_engine` whether any process is there to go on with the runs.
    """
    limits = limits or Limits()
    app = FastAPI(
        title="Skyfacet",
        version=__version__,
        docs_url=None,  # both pages load scripts from outside
        redoc_url=None,
        redirect_slashes=False,
        dependencies=[Depends(fences.begin_request, scope="function")],
        responses={"4XX": _PROBLEM, "5XX": _PROBLEM},
        generate_unique_id_function=lambda route: route.name,
    )
    app.state.context = Context(catalog, store, limits, urls, has_engine)
    for router in (cluster, observations.router, models.router, runs.router, results.router):
        app.include_router(router)
    for router in (users.router, deletion.router, drains.router, metrics.router, gains.router):
        app.include_router(router)
    for router in (page.router, maps.router, viewer.router, extents.router, fences.router):
        app.include_router(router)
    for router in (predictions.router, spectrum.router, pages.router, results.opinions_router):
        app.include_router(router)
    app.state.opinions = SecondOpinions(catalog, token, node)
    answer_errors_with_problems(app)
    app.state.callers = Authenticator(Users(catalog), store, token, start_secret)
    app.add_middleware(Gatekeeper, callers=app.state.callers, limits=limits)
    app.state.traffic = RequestCounters()
    app.add_middleware(RequestMeter, traffic=app.state.traffic)
    _document_token(app)
    return app


def _document_token(app: FastAPI) -> None:
    """Add the bearer token to the OpenAPI document, since FastAPI cannot see the middleware's
    check.
    """
    generate = app.openapi

    def openapi() -> dict:
        document = generate()
        document["components"]["securitySchemes"] = {"token": {"type": "http", "scheme": "bearer"}}
        document["security"] = [{"token": []}]
        return document

    app.openapi = openapi  # type: ignore[method-assign]
