"""The page in Chromium, against a real cluster. `browsing` fails on errors and foreign requests."""

import io
import math
import re
from dataclasses import replace

import httpx
import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.wcs import WCS
from PIL import Image
from playwright.sync_api import expect

from skyfacet.client import Client, RunOptions
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.formats.fits import sky_keywords
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from skyfacet.state.cluster.nodes import LIVE_BEATS
from skyfacet.state.runs import Runs
from tests.support.browser import await_sky, browsing
from tests.support.clusters import local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.images import name_as_result, store_image
from tests.support.measurement_sets import edit
from tests.support.service import SIMULATION, SMALL, TOKEN

LONG = {"antennas": 100, "dumps": 256, "size": 512}
MARKUP = "<img src=x>"
PREFIXES = {"": 1, "m": 1e-3, "µ": 1e-6, "n": 1e-9}


def colour_at(page, x, y):
    shot = page.screenshot(clip={"x": x, "y": y, "width": 1, "height": 1})
    return Image.open(io.BytesIO(shot)).convert("RGB").getpixel((0, 0))


def set_limits(page, low, high):
    page.get_by_label("Follow the view").uncheck()  # or a tile that arrives may overwrite a field
    page.get_by_label("Low", exact=True).fill(low)
    page.get_by_label("High").fill(high)


def bright_spot(page):
    """Where on the screen the one white thing in the sky is, away from the buttons."""
    await_sky(page)
    clip = {"x": 100, "y": 60, "width": 880, "height": 600}

    def spot():
        shades = np.asarray(Image.open(io.BytesIO(page.screenshot(clip=clip))).convert("L"))
        rows, columns = np.nonzero(shades > 200)
        if len(rows) and np.ptp(rows) < 40 and np.ptp(columns) < 40:
            return clip["x"] + round(columns.mean()), clip["y"] + round(rows.mean())
        return None

    return wait_for(spot, "one bright spot")


def check_cursor(page, x, y, pixels, wcs):
    """Point at the screen, hold the readout to NumPy and astropy, and give the pixel."""
    page.mouse.move(x, y)
    value = page.locator("#value")
    expect(value).to_contain_text("Jy/beam")
    column, row = map(int, page.inner_text("#pixel").split(","))
    number, prefix = re.fullmatch(r"(\S+) (.?)Jy/beam", value.inner_text()).groups()
    assert float(number) * PREFIXES[prefix] == pytest.approx(pixels[row, column], rel=1e-4)
    shown = page.inner_text("#ra"), page.inner_text("#dec")
    position = SkyCoord(*shown, unit=(units.hourangle, units.deg), frame="fk5")
    assert position.separation(wcs.pixel_to_world(column, row)).arcsec < 0.01
    return row, column


def open_image(page, service, pixels, pixel):
    image = store_image(service.store, "made", len(pixels), 1100, lambda y, x: pixels[y, x], pixel)
    name_as_result(Runs(service.catalog, service.store), "made", image)
    page.goto(f"{service.url}/#token={TOKEN}")
    page.get_by_role("link", name="view").click()
    await_sky(page)
    return WCS(fits.Header(sky_keywords(image.geometry, image.pointing))).celestial


def test_a_day_on_a_cluster(tmp_path):
    home = tmp_path / "home"
    with (
        local_cluster(home) as cluster,
        Client(home=home, owner="survey") as client,
        browsing(cluster.urls[0]) as page,
    ):
        page.goto(Shell(home, tmp_path).run("page").strip())
        expect(page.get_by_text("healthy")).to_have_count(2)
        assert cluster.token not in page.url
        expect(page.locator(".gauge", has_text=re.compile(r"[a-z]0 B of"))).to_have_count(0)

        client.simulate("standin", "small", seed=1, options=SMALL)
        small = client.wait(
            client.invert("small", SIMULATION.image, RunOptions(facets=4), psf=True).id
        )
        expect(page.locator(".card", has_text="Observations")).to_contain_text("Karoo Ridge")
        page.get_by_role("link", name="small").click()
        expect(page.get_by_text("gridder busy").first).to_be_hidden()
        page.get_by_text("The service's counters").click()
        expect(page.get_by_text("gridder busy").first).to_be_visible()
        expect(page.locator(".facet", has_text="100%")).to_have_count(4)
        for name in ("psf", "image"):
            client.export_image(small.id, tmp_path / f"{name}.fits", product=name)
            pixels, header = fits.getdata(tmp_path / f"{name}.fits", header=True)
            with page.expect_download() as download:
                page.get_by_role("button", name=f"Download {name}").click()
            assert download.value.path().read_bytes() == (tmp_path / f"{name}.fits").read_bytes()
            page.locator(".steps").get_by_role("link", name=name).click()
            await_sky(page)
            check_cursor(page, 300, 200, pixels[0, 0], WCS(header).celestial)
            expect(page.locator(".about")).to_contain_text("Beam")
            page.go_back()

        shape = ImageGeometry.rectangle(64, 32, SIMULATION.image.pixel)
        narrow = client.wait(client.invert("small", shape).id)
        page.goto(f"{cluster.urls[0]}/#/runs/{narrow.id}")
        depth = client.image(narrow.id).itemsize
        expect(page.get_by_text(f"{64 * 32 * depth / 1000:.3g} kB each")).to_be_visible()

        client.simulate("standin", "long", options=LONG, streamed=True)
        options = RunOptions(facets=4, checkpoint_seconds=2)
        long = client.invert("long", Simulation("standin", 0, **LONG).image, options)
        cluster.holds.hold(long.id)
        page.get_by_role("link", name="Skyfacet").click()
        row = page.get_by_role("row", name="long invert")
        expect(row).to_contain_text(re.compile("survey.*running.*vis/s"))
        row.get_by_role("link").click()
        check_a_running_pass(page, client, long.id)

        for action, state in [("pause", re.compile("^paus(ing|ed)$")), ("resume", "running")]:
            page.get_by_role("button", name=action).click()
            expect(page.locator(".heading .state")).to_have_text(state)
            assert client.status(long.id).paused == (action == "pause")
        page.once("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="cancel").click()
        expect(page.locator(".heading .state")).to_have_text("cancelled")
        assert client.status(long.id).state == "cancelled"


def test_a_self_calibration_shows_its_residuals_noise_and_phases(tmp_path):
    options = {"antennas": 16, "dumps": 8, "channels": 4, "size": 128, "gain_phase": 20}
    with (
        local_cluster(tmp_path, nodes=1) as cluster,
        Client(home=tmp_path) as client,
        browsing(cluster.urls[0]) as page,
    ):
        client.simulate("standin", "drifting", options=options)
        run = client.wait(client.selfcal("drifting", Simulation("standin", 0, **options).image).id)
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.goto(f"{cluster.urls[0]}/#/runs/{run.id}")
        kept = [each for each in run.cycles if each.rms and each.residual in run.products]
        expect(page.locator(".thumbnails a")).to_have_count(len(kept))
        *_, final = (each for each in kept if each.name != "uncalibrated")
        expect(page.locator(".thumbnails a").last).to_contain_text(f"{final.name}:")
        expect(page.locator(".heading .state")).to_have_text(f"complete, {run.quality.verdict}")
        expect(page.get_by_text("The figures behind the verdict")).to_be_visible()
        shown = page.locator(".figure", has_text="thermal noise")
        expect(shown).to_contain_text(f"{final.thermal_ratio:.2f}")
        expect(page.locator(".card", has_text="Phases at")).to_contain_text("16 antennas")
        for canvas in (".thumbnails canvas", ".chart", ".phases"):
            picture = Image.open(io.BytesIO(page.locator(canvas).last.screenshot()))
            assert len(picture.getcolors(2**24)) > 20, canvas
        for name in ("dirty", "residual", "model"):
            client.export_image(run.id, tmp_path / "wanted.fits", product=name)
            with page.expect_download() as download:
                page.get_by_role("button", name=f"Download {name}").click()
            assert download.value.path().read_bytes() == (tmp_path / "wanted.fits").read_bytes()
        page.locator(".thumbnails a").last.click()
        await_sky(page)


def check_a_running_pass(page, client, run):
    saved = page.locator(".figure", has_text="Durably saved").locator("strong")
    expect(saved).to_have_text(re.compile("^[1-9]"))
    assert int(saved.inner_text().rstrip("%")) <= 100 * client.status(run).progress
    expect(page.locator(".figure", has_text="Time left")).to_contain_text(re.compile(r"\d (s|min)"))
    expect(page.locator(".figure", has_text="Limited by")).to_contain_text("the ")
    expect(page.get_by_title(re.compile(r"on node\d: [1-9]\d*% streamed, [1-9]"))).to_have_count(4)
    for node, facets in client.status(run).live.placement.items():
        expect(page.locator(".facet", has_text=node)).to_have_count(len(facets))

    def shares_once_some_has_streamed():
        drawn = np.asarray(Image.open(io.BytesIO(page.locator(".coverage").screenshot())), int)
        red, green, blue = (drawn[..., channel] for channel in range(3))
        streamed, pending = green > 1.5 * red + 20, (green < 1.2 * red) & (blue > 70)
        return streamed.mean() > 0.002 and (streamed.mean(), pending.mean())

    streamed, pending = wait_for(shares_once_some_has_streamed, "the coverage to change colour")
    assert streamed < 0.8 and pending > 0.02


def test_a_pasted_token_shows_the_nodes_whatever_their_names_and_health(service):
    service.add_node(MARKUP)
    service.add_node("gone", beat=-LIVE_BEATS - 1)
    with browsing(service.url, refusals=[401]) as page:
        page.goto(service.url)
        for token, outcome in [("wrong", "That token is wrong"), (TOKEN, MARKUP)]:
            page.get_by_label("Token").fill(token)
            page.get_by_role("button", name="Sign in").click()
            expect(page.get_by_text(outcome)).to_be_visible()
        expect(page.locator(".node", has_text="gone")).to_contain_text("silent")
        page.get_by_role("button", name="Sign out").click()
        page.reload()
        expect(page.get_by_label("Token")).to_be_visible()


def test_a_user_is_offered_only_their_own_runs_to_change(service):
    service.add_node()
    service.simulate()
    service.user("one").invert("obs", SIMULATION.image, RunOptions(priority="high"))
    service.user("two").invert("obs", SIMULATION.image)
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={service.client.users.issue('two').token}")
        theirs, own = (page.get_by_role("row", name=f" {name} ") for name in ("one", "two"))
        expect(own.get_by_role("button")).to_have_text(["pause", "cancel"])
        expect(theirs).to_contain_text("high")
        expect(theirs.get_by_role("button")).to_have_count(0)


def test_a_faint_source_is_seen_from_afar_and_lies_where_the_cursor_says(service):
    """The field is 30 degrees wide and straddles 0 hours. Its size is a multiple of no tile's."""
    pixels = np.random.default_rng(0).standard_normal((3000, 3000), np.float32)
    source = 2410, 617
    pixels[source] = 9
    with browsing(service.url) as page:
        wcs = open_image(page, service, pixels, math.radians(0.01))
        page.get_by_label("Colours").select_option("grey")
        set_limits(page, "7", "8")
        frame = page.locator(".sky").bounding_box()
        for x, y in [(130, 60), (860, 60), (130, 790), (860, 790)]:
            check_cursor(page, x, y, pixels, wcs)

        x, y = bright_spot(page)
        assert x < frame["width"] / 2 and y < frame["height"] / 2  # north is up, east is left
        for _ in range(5):
            page.mouse.dblclick(x, y)
            x, y = bright_spot(page)
        assert check_cursor(page, x, y, pixels, wcs) == source


def test_a_rectangle_of_fine_pixels_is_numbered_and_placed_as_in_its_file(service, tmp_path):
    square, pixel = np.random.default_rng(0).standard_normal((256, 256), np.float32), 1e-9
    image = store_image(service.store, "made", 256, 128, lambda y, x: square[y, x], pixel)
    image = replace(image, geometry=ImageGeometry.rectangle(256, 128, pixel))
    name_as_result(Runs(service.catalog, service.store), "made", image)
    service.client.export_image("made", tmp_path / "made.fits")
    pixels, header = fits.getdata(tmp_path / "made.fits", header=True)
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        page.get_by_role("link", name="view").click()
        await_sky(page)
        expect(page.locator(".about")).to_contain_text("256 × 128")  # noqa: RUF001
        frame, wcs = page.locator(".sky").bounding_box(), WCS(header).celestial
        middle = frame["x"] + frame["width"] / 2, frame["y"] + frame["height"] / 2
        row, column = check_cursor(page, middle[0] + 90, middle[1] - 60, pixels[0, 0], wcs)
        shown = page.inner_text("#ra"), page.inner_text("#dec")
    position = SkyCoord(*shown, unit=(units.hourangle, units.deg), frame="fk5")
    assert position.separation(wcs.pixel_to_world(column, row)).radian < pixel / 5


def test_a_negative_source_is_seen_from_afar_among_the_troughs(service):
    pixels = np.random.default_rng(0).standard_normal((2000, 2000), np.float32)
    pixels[1500, 300] = -9
    with browsing(service.url) as page:
        open_image(page, service, pixels, 1e-5)
        page.get_by_label("Colours").select_option("grey")
        page.get_by_label("From afar").select_option("troughs")
        expect(page.get_by_label("High")).to_have_value(re.compile("^-"))
        set_limits(page, "-7", "-8")
        assert bright_spot(page) == pytest.approx((234, 239), abs=3)


def test_each_curve_gives_its_shade_without_fetching_anything(service):
    shades = {
        "linear": 0.25,
        "sqrt": 0.5,
        "log": np.log(251) / np.log(1001),
        "asinh": np.arcsinh(15) / np.arcsinh(60),
    }
    with browsing(service.url) as page:
        open_image(page, service, np.full((64, 64), 2.0, np.float32), 1e-5)
        requests = []
        page.on("request", requests.append)
        page.get_by_label("Colours").select_option("grey")
        set_limits(page, "1", "5")
        for curve, shade in shades.items():
            page.get_by_label("Curve").select_option(curve)
            wait_for(lambda s=shade: abs(colour_at(page, 500, 400)[0] - 255 * s) <= 1, curve)
        assert not requests
        (follow := page.get_by_label("Follow the view")).check()
        page.get_by_label("Low", exact=True).fill("0")
        expect(follow).not_to_be_checked()


def test_the_uv_coverage_is_that_of_the_unflagged_samples(service, tmp_path):
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    with edit(tmp_path / "obs.ms") as main:
        flagged = main.getcol("ANTENNA1") < 3
        main.putcol("FLAG_ROW", flagged)
        uv = main.getcol("UVW")[~flagged, :2, None] * SIMULATION.frequencies / SPEED_OF_LIGHT
    service.add_node()
    service.client.ingest(tmp_path / "obs.ms", "obs")
    run = service.client.invert("obs", SIMULATION.image)
    found = service.http.get(f"/runs/{run.id}/coverage").json()
    u, v = np.concatenate([uv, -uv]).transpose(1, 0, 2).reshape(2, -1)
    wanted = np.histogram2d(-v, u, 256, [(-found["reach"], found["reach"])] * 2)[0]
    assert found["share"] == 1
    assert np.array_equal(np.reshape(found["counts"], (256, 256)), wanted)


def test_only_the_pages_own_files_need_no_token(service):
    with httpx.Client(base_url=service.url, trust_env=False) as stranger:
        assert "default-src 'none'" in stranger.get("/").headers["Content-Security-Policy"]
        assert stranger.get("/static/main.js").status_code == 200
        assert stranger.post("/").status_code == 401
        for path in ("/static/", "/static/%2e%2e/page.py", "/static/main.js/%2e%2e/%2e%2e/runs"):
            assert stranger.get(path).status_code == 401
