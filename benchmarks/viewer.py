"""The viewer on a large stored image: python -m benchmarks.viewer FOLDER [--size N] [--tile N].

The image is noise with faint point sources, written to a store in FOLDER the first time. Each
measurement starts with no pyramid, and with the image out of the page cache.
"""

import argparse
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

import httpx
import numpy as np
import psutil
from playwright.sync_api import Page

from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.images.pyramids import SIDE, coarsest_level
from skyfacet.state.runs import Runs
from tests.support.browser import await_sky, browsing
from tests.support.clusters import local_cluster
from tests.support.images import name_as_result, store_image

RUN = "large"
COUNT_FRAMES = """() => {
    window.frameTimes = [];
    const note = (time) => { frameTimes.push(time); requestAnimationFrame(note); };
    requestAnimationFrame(note);
}"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--size", type=int, default=65536)
    parser.add_argument("--tile", type=int, default=8192)
    arguments = parser.parse_args()
    home, size = arguments.folder.absolute(), arguments.size
    if not home.exists():
        write_image(home, size, arguments.tile)
    for path in home.glob(f"store/runs/{RUN}/tiles/*.*"):
        path.unlink()
    leave_page_cache(home)
    with local_cluster(home, nodes=1) as cluster, browsing(cluster.urls[0], 1600, 1000) as page:
        url, headers = cluster.urls[0], {"Authorization": f"Bearer {cluster.token}"}
        http = httpx.Client(base_url=url, headers=headers, timeout=120, trust_env=False)
        api = cluster.process("node0", "api")
        page.goto(f"{url}/#token={cluster.token}")
        with watching(http, api, "while the pyramid is made"):
            open_viewer(page, url)
        made = sum(path.stat().st_size for path in home.glob(f"store/runs/{RUN}/tiles/*.*"))
        print(f"the pyramid takes {made / 1e6:.0f} MB")
        page.reload()
        open_viewer(page, url)
        page.screenshot(path=home / "overview.png")
        leave_page_cache(home)
        with watching(http, api, "while zooming"):
            fly(page)
        page.screenshot(path=home / "near.png")
        leave_page_cache(home)
        time_tiles(http, size)


def write_image(home: Path, size: int, tile: int) -> None:
    random = np.random.default_rng()

    def pixels_at(y: slice, x: slice) -> np.ndarray:
        pixels = random.standard_normal((y.stop - y.start, x.stop - x.start), np.float32)
        pixels.flat[random.integers(pixels.size, size=40)] = 7 * (1 + random.pareto(1.5, 40))
        return pixels * np.float32(1e-5)

    home.mkdir(parents=True)
    store = open_store(str(home / "store"))
    image = store_image(store, RUN, size, tile, pixels_at, pixel=2.5e-6)
    name_as_result(Runs(open_catalog(f"sqlite://{home / 'catalog.sqlite'}"), store), RUN, image)


def leave_page_cache(home: Path) -> None:
    for path in home.glob(f"store/runs/{RUN}/tiles/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def open_viewer(page: Page, url: str) -> None:
    began = time.monotonic()
    page.goto(f"{url}/#/runs/{RUN}/image")
    await_sky(page)
    print(f"the whole image is in view after {time.monotonic() - began:.1f} s")


def fly(page: Page) -> None:
    """From the whole image down to its pixels, and then across them."""
    page.evaluate(COUNT_FRAMES)
    page.mouse.move(500, 400)
    for _ in range(11):
        page.mouse.wheel(0, -100)
        page.wait_for_timeout(300)
    for _ in range(8):
        page.mouse.move(1100, 800)
        page.mouse.down()
        page.mouse.move(300, 300, steps=30)
        page.mouse.up()
    began = time.monotonic()
    gaps = np.diff(page.evaluate("frameTimes")) / 1000
    await_sky(page)
    print(f"{1 / gaps.mean():.1f} frames/s; each {spread(gaps)}")
    print(f"sharp {time.monotonic() - began:.2f} s after the last move")


def time_tiles(http: httpx.Client, size: int) -> None:
    random, coarsest = np.random.default_rng(), coarsest_level(size)
    for level in range(coarsest + 1):
        places = random.integers(-(-size // (SIDE << level)), size=(40, 2))
        paths = [f"/runs/{RUN}/pyramid/{level}/{row}/{column}" for row, column in places]
        seconds = [http.get(path).raise_for_status().elapsed.total_seconds() for path in paths]
        print(f"level {level}, tiles at random: {spread(seconds)}")


@contextmanager
def watching(http: httpx.Client, api: psutil.Process, when: str) -> Iterator[None]:
    """Status calls to the one process that also makes the tiles, and its memory."""
    over = Event()

    def watch() -> None:
        seconds, most = [], 0
        while not over.wait(0.02):
            seconds.append(http.get(f"/runs/{RUN}").raise_for_status().elapsed.total_seconds())
            most = max(most, api.memory_info().rss)
        print(f"status calls {when}: {spread(seconds)}; the API held {most / 1e6:.0f} MB")

    print(f"the API holds {api.memory_info().rss / 1e6:.0f} MB")
    with ThreadPoolExecutor(1) as pool:
        watcher = pool.submit(watch)
        try:
            yield
        finally:
            over.set()
            watcher.result()


def spread(seconds: np.ndarray | list[float]) -> str:
    median, slow, worst = 1000 * np.percentile(seconds, [50, 99, 100])
    return f"median {median:.0f} ms, 99% {slow:.0f} ms, worst {worst:.0f} ms"


if __name__ == "__main__":
    main()
