"""What each leg of a byte's journey costs a real site: a push, inverts, a predict and a fetch.

Seven machines in network namespaces each have an OSD of Ceph, an API with TLS and workers. Each
pushes its share of `wedge` to its own API, and one client outside fetches the prediction. Both
results are checked. It needs root or user namespaces, Ceph and etcd. The last line is JSON.
"""

import argparse
import json
import subprocess

import numpy as np

from benchmarks import setting, site
from benchmarks.checks import PredictCheck, RepeatedCheck, SpotCheck, dense_model, require_right
from benchmarks.commands import SKYFACET
from benchmarks.cycle import Cycle
from benchmarks.meter import Meter
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import RunOptions
from tests.faults import sandbox

DATA = {"dumps": 8}
"""Of `wedge`: 1.7e8 visibilities, in chunks of 2.1e5."""
_WARMING = {"dumps": 1}


def push(cluster: site.Site, cycle: Cycle) -> None:
    """Run `skyfacet simulate` on every machine, each for its own share."""
    recipe, count = cycle.recipe, len(cluster.machines)
    command = [*SKYFACET, "simulate", recipe.preset, "--name", cycle.name, f"--seed={recipe.seed}"]
    command += [f"--set={name}={value}" for name, value in recipe.options.items()]
    command += ["--stored", "--processes=2"]  # one alone would not prefer its own machine's API
    senders = [
        subprocess.Popen(
            [*host.prefix, *command, f"--shard={number}/{count}"],
            stdout=subprocess.DEVNULL,
        )
        for number, host in enumerate(cluster.machines)
    ]
    if any([each.wait() for each in senders]):  # noqa: C419 (all are awaited)
        raise SystemExit("A sender failed.")


def measure(cluster: site.Site, recipe: SimulationRecipe) -> dict[str, object]:
    client = cluster.client
    # A new site's first work also pays for imports, connections and memory.
    small = recipe.model_copy(update={"options": recipe.options | _WARMING})
    push(cluster, first := Cycle(client, small, RunOptions()))
    first.invert()

    cycle, model = Cycle(client, recipe, RunOptions()), dense_model(recipe)
    stored, count = cycle.upload(model), cycle.simulation.visibilities
    meter = Meter(cluster)
    with meter.leg("push", count):
        push(cluster, cycle)
    with meter.leg("invert", count):
        inverted, _ = cycle.invert()
    with meter.leg("invert_again", count):  # from the nodes' caches, if they have any
        again, _ = cycle.invert()
    with meter.leg("predict", count):
        predicted, _ = cycle.predict(stored)
    with meter.leg("fetch", count):
        fetched = [chunk.visibilities for chunk in client.visibilities(predicted.id)]

    plan = cycle.plan()
    for run in (inverted, again, predicted):
        cycle.require_exact_counts(run, int(plan["facets"]))
    if sum(map(np.size, fetched)) != count:
        raise SystemExit("WRONG: the fetch lacks some visibilities.")
    images = RepeatedCheck(
        SpotCheck(recipe, int(plan["facet_pixels"])), cycle.simulation.image.size
    )
    errors = (
        *(images.error(cycle.image(run)) for run in (inverted, again)),
        PredictCheck(recipe, model, every_chunk=True).error(fetched.__getitem__),
    )
    error = require_right("the image or the prediction", max(errors))
    return meter.legs | {"error": error, "visibilities": count, "seed": recipe.seed}


def main(arguments: argparse.Namespace) -> None:
    sandbox.enter()
    with site.running(arguments, arguments.redundancy) as cluster:
        figures = measure(cluster, setting.changed_recipe(arguments, "wedge", DATA))
    print(json.dumps(figures | {"redundancy": arguments.redundancy}))


if __name__ == "__main__":
    parser = setting.standing_parser(__doc__, nodes=7)
    parser.add_argument("--redundancy", default="3", help="Ceph's: 3 copies, or the code 4+2")
    parser.add_argument("--no-cache", action="store_true", help="turn off the nodes' caches")
    parser.set_defaults(cores_per_node=1, gridder_memory="1500MiB", facet_memory="1500MiB")
    main(parser.parse_args())
