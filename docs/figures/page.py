"""Screenshots of the web page, from a real cluster: python -m docs.figures.page [FOLDER]."""

import io
import sys
import tempfile
from pathlib import Path

from PIL import Image
from playwright.sync_api import Locator, Page

from skyfacet.api.schemas import Priority
from skyfacet.client import Client, RunOptions
from skyfacet.data.sky import ImageGeometry
from skyfacet.simulate import Simulation
from tests.support.browser import await_sky, browsing
from tests.support.clusters import local_cluster, wait_for
from tests.support.selfcal import GAIN_ERRORS

LONG = {"dumps": 96, "size": 2048}
DRIFTING = {"antennas": 60, "dumps": 4, "channels": 8192, "size": 512, "field": 2, "reach": 0.6}
DRIFTING |= {"extended": 0, "noise": 0.1} | GAIN_ERRORS


def main(folder: Path) -> None:
    with (
        tempfile.TemporaryDirectory() as home,
        local_cluster(Path(home), nodes=4) as cluster,
        browsing(cluster.urls[0], height=830) as page,
    ):
        demo = finish_demo(Client(home=home, owner="imaging"))
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.goto(f"{cluster.urls[0]}/#/runs/{demo}/image")
        await_sky(page)
        page.get_by_label("Low", exact=True).fill("-0.02")
        page.get_by_label("Curve").select_option("linear")
        page.get_by_label("High").fill("0.3")
        page.get_by_label("High").blur()
        page.mouse.move(496, 425)
        page.get_by_text("Jy/beam").wait_for()
        save(page, folder / "page-viewer.png")

        page.goto(f"{cluster.urls[0]}/#/runs/{finish_selfcal(Client(home=home, owner='imaging'))}")
        page.get_by_text("Phases at").wait_for()
        page.get_by_text("to do").wait_for()
        page.set_viewport_size({"width": 1280, "height": 1360})
        save(page, folder / "page-selfcal.png")

        client, transients = (Client(home=home, owner=name) for name in ("survey", "transients"))
        long = start_long_run(client, "deep-field", "high", psf=True)
        client.pause(start_long_run(client, "outer-mosaic", "low"))
        page.set_viewport_size({"width": 1280, "height": 915})
        page.goto(f"{cluster.urls[0]}/#/runs/{long}")
        wait_for(lambda: client.status(long).progress > 0.62, "progress", seconds=900)
        save(page, folder / "page-run.png")
        other = start_long_run(transients, "galactic-plane", "normal")
        page.set_viewport_size({"width": 1280, "height": 890})
        page.goto(f"{cluster.urls[0]}/#/")
        wait_for(lambda: client.status(other).progress, "progress", seconds=900)
        page.wait_for_timeout(3000)
        save(page, folder / "page-queue.png")


def finish_demo(client: Client) -> str:
    client.simulate("demo", "demo", seed=0)
    own = Simulation("demo", 0).image
    finer = ImageGeometry(2 * own.size, own.pixel / 2)
    return client.wait(client.invert("demo", finer, RunOptions(facets=4), psf=True).id).id


def finish_selfcal(client: Client) -> str:
    client.simulate("standin", "drifting", seed=0, options=DRIFTING)
    return client.wait(client.selfcal("drifting", Simulation("standin", 0, **DRIFTING).image).id).id


def start_long_run(client: Client, name: str, priority: Priority, psf: bool = False) -> str:
    client.simulate("standin", name, options=LONG, streamed=True)
    options = RunOptions(facets=16, checkpoint_seconds=12, priority=priority)
    return client.invert(name, Simulation("standin", 0, **LONG).image, options, psf=psf).id


def save(shown: Page | Locator, path: Path) -> None:
    """With 256 colours, which makes the file a third of the size."""
    picture = Image.open(io.BytesIO(shown.screenshot())).convert("RGB")
    picture.quantize(method=Image.Quantize.MAXCOVERAGE, kmeans=1).save(path, optimize=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]) if sys.argv[1:] else Path(__file__).parent)
