"""How long after the seal an invert ends if it has followed the ingest, and if it has not.

The chunks are made beforehand, and sent at a steady rate, as an archive would send them.
"""

import argparse
import secrets
import sys
import time

import numpy as np

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, WholeCheck
from skyfacet.api.schemas import NewObservation, SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.ingest import simulation_of

ARRAY: dict[str, float] = {"antennas": 128, "channels": 256, "size": 1024}
REQUESTS = 200


def main(arguments: argparse.Namespace) -> None:
    with (
        setting.scratch(arguments) as folder,
        setting.local_service(arguments, folder / "home") as client,
    ):
        for _ in range(arguments.repeats):
            options, seed = ARRAY | {"dumps": arguments.dumps}, secrets.randbelow(10**9)
            recipe = SimulationRecipe(preset="standin", seed=seed, options=options)
            print(both_ways(client, recipe, arguments.seconds), flush=True)


def both_ways(client: Client, recipe: SimulationRecipe, seconds: float) -> str:
    name, data = f"followed-{recipe.seed}", simulation_of(recipe)
    chunks = list(map(data.chunk, range(data.chunk_count)))
    described = {"pointing": data.pointing, "contents": data.contents, "fingerprint": name}
    observation = client.open(
        name, NewObservation.model_validate(described | {"owner": client.owner})
    )
    following, began = client.invert(name, data.image, follow=True).id, time.monotonic()
    for indices in np.array_split(np.arange(len(chunks)), min(REQUESTS, len(chunks))):
        time.sleep(max(began + seconds * indices[0] / len(chunks) - time.monotonic(), 0))
        client.put_chunks(observation, {index: chunks[index] for index in indices.tolist()})
    client.seal(observation, len(chunks))
    sealed = time.monotonic()
    status = client.wait(following)
    ended = time.monotonic()
    plain = client.wait(client.invert(name, data.image).id).id
    plain_seconds, check = time.monotonic() - ended, WholeCheck(recipe)
    errors = [check.error([(0, 0, client.image(run))]) for run in (following, plain)]
    if client.verify(following) or not all(error <= PROMISED_ERROR for error in errors):
        sys.exit(f"The counts differ, or the errors are {errors}, so these times do not count.")
    batches = sum(step.name.startswith("batch-") for step in status.steps)
    return (
        f"{status.visibilities:.2g} samples in {len(chunks)} chunks took {sealed - began:.1f} s. "
        f"After the seal: {ended - sealed:.2f} s with {batches} batches (error {errors[0]:.1e}), "
        f"and {plain_seconds:.2f} s in one pass (error {errors[1]:.1e})."
    )


if __name__ == "__main__":
    parser = setting.cluster_parser(__doc__)
    parser.add_argument("--dumps", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=40.0, help="that the ingest is to take")
    main(parser.parse_args())
