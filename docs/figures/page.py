"""Screenshots of the web page, from a real cluster: python -m docs.figures.page [FOLDER]."""

import io
import sys
import tempfile
from pathlib import Path

from PIL import Image
from playwright.sync_api import Page

from skyfacet.client import Client, RunOptions
from skyfacet.simulate import Simulation
from skyfacet.sky import ImageGeometry
from tests.support.browser import await_sky, browsing
from tests.support.clusters import local_cluster, wait_for

LONG = {"dumps": 96, "size": 2048}


def main(folder: Path) -> None:
    with (
        tempfile.TemporaryDirectory() as home,
        local_cluster(Path(home), nodes=4) as cluster,
        browsing(cluster.urls[0]) as page,
    ):
        demo = finish_demo(Client(home=home, owner="imaging"))
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.goto(f"{cluster.urls[0]}/#/runs/{demo}/image")
        await_sky(page)
        page.mouse.move(500, 420)
        page.get_by_text("Jy/beam").wait_for()
        save(page, folder / "page-viewer.png")

        client = Client(home=home, owner="survey")
        long = start_long_runs(client)
        page.goto(f"{cluster.urls[0]}/#/runs/{long}")
        wait_for(lambda: client.status(long).progress > 0.3, "progress", seconds=900)
        save(page, folder / "page-run.png")
        page.goto(f"{cluster.urls[0]}/#/")
        page.wait_for_timeout(5000)
        save(page, folder / "page-queue.png")


def finish_demo(client: Client) -> str:
    client.simulate("demo", "demo", seed=0)
    own = Simulation("demo", 0).image
    finer = ImageGeometry(2 * own.size, own.pixel / 2)
    return client.wait(client.invert("demo", finer, RunOptions(facets=4)).id).id


def start_long_runs(client: Client) -> str:
    runs = []
    for seed, name in enumerate(["deep-field", "cluster-mosaic"]):
        client.simulate("standin", name, seed=seed, options=LONG, streamed=True)
        image = Simulation("standin", seed, **LONG).image
        runs.append(client.invert(name, image, RunOptions(facets=16, checkpoint_seconds=20)).id)
    return runs[0]


def save(page: Page, path: Path) -> None:
    """With 256 colours, which makes the file a third of the size."""
    picture = Image.open(io.BytesIO(page.screenshot())).convert("RGB")
    picture.quantize(method=Image.Quantize.MAXCOVERAGE, kmeans=1).save(path, optimize=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parent)
