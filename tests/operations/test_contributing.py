"""The operation and the workflow of CONTRIBUTING.md work as it says, on a simulated cluster."""

import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from skyfacet.errors import UnavailableError
from skyfacet.operations import OPERATIONS
from skyfacet.service.context import Context
from skyfacet.state.images import read_region
from skyfacet.state.runs import Runs
from skyfacet.workflows import WORKFLOWS, new_submission
from skyfacet.workflows.base import RunDocuments
from tests.simulation.cluster import Cluster
from tests.simulation.runtime.world import Machine, World
from tests.support.plans import observe, plan_of

ROOT = Path(__file__).parents[2]


def test_the_example_makes_an_image_of_two_planes() -> None:
    command = [sys.executable, "-m", "tests.operations.test_contributing"]
    outcome = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=300)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr


def main() -> None:
    """This needs a process of its own, because the simulation replaces the clock and threads."""
    blocks = re.findall(r"```python\n(.*?)```", (ROOT / "CONTRIBUTING.md").read_text(), re.DOTALL)
    exec("\n".join(blocks[:2]), examples := globals())
    OPERATIONS.append(examples["SplitSigns"])
    WORKFLOWS.append(examples["ImageBySign"])

    def submit(context: Context) -> None:
        observation, documents = observe(context.catalog, context.store), RunDocuments("run")
        workflow = examples["ImageBySign"](data=documents.dataset(observation, plan))
        fields = {"owner": "me", "kind": "invert", "observation": observation}
        context.runs.submit(new_submission(workflow, documents, checkpoint_seconds=1, **fields))

    def user() -> None:
        while not runs.all():
            with suppress(UnavailableError):
                cluster.request(submit)
            time.sleep(1)

    plan, world = plan_of(units=2), World("1")
    cluster = Cluster(world, nodes=2, cores=1, chunk_seconds=0.1)
    runs = Runs(cluster.catalog.contents, cluster.store.contents)
    with cluster.running():
        world.process(Machine("desk"), "user").spawn(user)
        world.run(120.0)
    run = runs.get("run")
    assert (run.state, run.error, runs.unswept(), runs.verify(run)) == ("complete", None, [], [])
    assert run.products == ["image", "signs", "signs:1"]
    dirty, above, below = (
        read_region(runs.store, runs.manifest(run, name).image, slice(None), slice(None))
        for name in run.products
    )
    assert above.min() == below.max() == 0 and above.any() and below.any()
    np.testing.assert_array_equal(above + below, dirty)


if __name__ == "__main__":
    main()
