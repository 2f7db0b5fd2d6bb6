"""One pixel of every plane: in Python, over HTTP, and in the page's viewer."""

import io
import re

import numpy as np
import pytest
from astropy.time import Time
from PIL import Image
from playwright.sync_api import expect

from skyfacet.client import Client
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from skyfacet.store import read
from tests.cubes.truth import IMAGE, SKY, blocks_of, push_blocks
from tests.support.browser import await_sky, browsing
from tests.support.clusters import wait_for

HERTZ = SKY.frequencies.reshape(5, 4).mean(axis=1)
TIMES = np.reshape(SKY.contents.dumps, (3, 2)).mean(axis=1)


@pytest.fixture(scope="module")
def cube(cluster):
    """A run, its pixels as [interval, sub-band, y, x], and those of its means."""
    with Client(home=cluster.home) as client:
        run = client.wait(client.invert("sky", IMAGE, channels_out=5, intervals_out=3).id).id
        bands = [*(f"{band:04}" for band in range(5)), "MFS"]
        images = [[client.image(run, f"t{t:04}-{b}-image") for b in bands] for t in range(3)]
    return run, np.array(images)[:, :5], np.array(images)[:, 5]


def test_a_spectrum_has_the_very_pixels_of_the_planes(client, cube):
    run, pixels, means = cube
    for x, y in (0, 0), (63, 63), (7, 40):
        assert np.array_equal(client.spectrum(run, x, y), pixels[..., y, x])
    assert np.array_equal(client.spectrum(run, 7, 40, "MFS-image"), means[:, 40, 7])
    curve = client._request("GET", f"/runs/{run}/spectrum?x=7&y=40&start=2&step=5").json()
    assert curve == {"values": pixels[:, 2, 40, 7].tolist(), "next": None}


def test_a_spectrum_needs_only_one_block_of_each_tile(cluster, client, cube):
    run, pixels, _ = cube
    runs = Runs(cluster.catalog, store := open_store(str(cluster.home / "store")))
    [tile] = runs.manifest(runs.get(run), "t0001-0002-image").image.tiles
    sound = bytes(read(store, tile))
    store.put(tile.key, sound[:4096], bytes(len(sound) - 4096))
    try:
        assert np.array_equal(client.spectrum(run, 5, 3), pixels[..., 3, 5])
    finally:
        store.put(tile.key, sound)


@pytest.mark.parametrize("count", [2, 5], ids=["steps", "tasks"])
def test_a_rectangle_counts_its_own_pixels_and_a_plane_without_data_is_nan(client, count):
    own = 20 // count
    blocks = [(uvw, f, values, weights * (f >= f[own])) for uvw, f, values, weights in blocks_of()]
    push_blocks(client, name := f"gapped{count}", SKY, blocks)
    image = ImageGeometry.rectangle(32, 64, IMAGE.pixel)
    run = client.wait(client.invert(name, image, channels_out=count, cube=count > 2).id)

    assert (run.planes is None) == (count == 2)
    images = [client.image(run.id, f"{plane:04}-image") for plane in range(1, count)]
    wanted = [np.nan, *(each[20, 9] for each in images)]
    assert np.array_equal(client.spectrum(run.id, 9, 20), wanted, equal_nan=True)
    firsts, middles, _ = np.transpose(client.planes(run.id).axes.bands)
    np.testing.assert_allclose(firsts, SKY.frequencies[::own])
    np.testing.assert_allclose(middles, SKY.frequencies.reshape(count, -1).mean(axis=1))
    with pytest.raises(BadInputError, match=r"no pixel \(40, 40\)"):
        client.spectrum(run.id, 40, 40)


def test_what_has_no_spectrum_is_refused_in_a_sentence(client, cube):
    with pytest.raises(NotFoundError, match="have no model: choose from image"):
        client.spectrum(cube[0], 1, 1, "model")
    for x in (-1, 1.5, 64):
        with pytest.raises(BadInputError):
            client.spectrum(cube[0], x, 1)
    with pytest.raises(NotFoundError, match="makes no cube"):
        client.spectrum(client.wait(client.invert("sky", IMAGE).id).id, 1, 1)


def picture_of(locator):
    return np.asarray(Image.open(io.BytesIO(locator.screenshot())).convert("RGB"), int)


def check_chart(canvas, values):
    """The line that is drawn must have these values, from the least at the foot to the greatest."""
    expect(canvas).to_have_attribute("aria-busy", "false")
    red, _, blue = picture_of(canvas)[:, 120:-8].transpose(2, 0, 1)
    columns = ((np.arange(len(values)) + 0.25) / len(values) * red.shape[1]).astype(int)
    rows = np.argmax((blue - red)[:, columns], axis=0)
    heights = (rows.max() - rows) / np.ptp(rows)
    np.testing.assert_allclose(heights, (values - values.min()) / np.ptp(values), atol=0.03)


def test_the_viewer_names_a_rectangles_pixel_as_its_files_do(cluster, client):
    image = ImageGeometry.rectangle(64, 48, IMAGE.pixel)
    run = client.wait(client.invert("sky", image, channels_out=5, cube=True).id).id
    with browsing(url := cluster.urls[0], height=900) as page:
        page.goto(f"{url}/#token={cluster.token}")
        page.goto(f"{url}/#/runs/{run}")
        page.get_by_role("link", name="View image").click()
        await_sky(page)
        page.locator(".sky").click()
        caption = page.get_by_text("Spectrum of pixel").inner_text()
        assert caption == f"Spectrum of pixel {page.inner_text('#pixel')}"


def test_the_viewer_steps_through_planes_and_draws_a_pixels_spectrum(cluster, cube):
    run, pixels, means = cube
    with browsing(url := cluster.urls[0], height=900) as page:
        page.goto(f"{url}/#token={cluster.token}")
        page.goto(f"{url}/#/runs/{run}")
        page.get_by_role("link", name="View image").click()
        await_sky(page)
        (band, time), (spectrum, curve) = (
            page.locator(f".axis {each}").all() for each in ("output", "canvas")
        )

        def check_plane(name, plane):
            expect(page).to_have_url(re.compile(f"/{name}-image$"))
            await_sky(page)

            def is_drawn():
                shades = picture_of(page.locator(".sky"))[..., 0]
                places = (np.arange(64) - 31.5) * len(shades) / 64
                rows, columns = ((places + each / 2).astype(int) for each in shades.shape)
                wanted = 255 * np.clip((plane[::-1] + limit) / (2 * limit), 0, 1)
                return abs(shades[np.ix_(rows, columns)] - wanted).max() <= 2

            wait_for(is_drawn, f"the pixels of {name}")

        page.get_by_label("Colours").select_option("grey")
        page.get_by_label("Curve").select_option("linear")
        page.get_by_label("Follow the view").uncheck()
        page.get_by_label("High").fill(str(limit := float(3 * pixels.std())))
        page.get_by_label("Low", exact=True).fill(str(-limit))
        check_plane("t0000-0000", pixels[0, 0])
        page.get_by_label("Channel").fill("4")
        check_plane("t0000-0004", pixels[0, 4])
        for key in ",,.]]][":  # the third ] finds no later snapshot
            page.keyboard.press(key)
        check_plane("t0001-0003", pixels[1, 3])
        expect(band).to_have_text(f"3: {HERTZ[3] / 1e9:.9g} GHz")
        expect(time).to_contain_text(f"1: {Time(TIMES[1] / 86400, format='mjd').iso[:19]}")

        page.mouse.click(400, 300)
        caption = page.get_by_text("Spectrum of pixel").inner_text()
        x, y = map(int, re.findall(r"\d+", caption))
        assert page.inner_text("#pixel") == f"{x}, {y}"
        check_chart(spectrum, pixels[1, :, y, x])
        check_chart(curve, pixels[:, 3, y, x])
        spectrum.click(position={"x": 130, "y": 50})
        expect(page).to_have_url(re.compile("/t0001-0000-image$"))
        check_chart(curve, pixels[:, 0, y, x])
        page.keyboard.press(",")
        expect(page).to_have_url(re.compile("/t0001-MFS-image$"))
        check_chart(curve, means[:, y, x])
        page.reload()
        expect(band).to_have_text("Mean of the band")
