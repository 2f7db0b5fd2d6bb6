"""The spectrum of a cube with more planes than one answer holds."""

import numpy as np
from playwright.sync_api import expect

from skyfacet.service.routes import spectrum
from skyfacet.state.runs import Runs
from tests.support.browser import await_sky, browsing
from tests.support.images import name_as_cube, store_image
from tests.support.service import TOKEN

PIXELS = np.random.default_rng(0).standard_normal((7, 64, 64), np.float32)


def make_cube(service, count):
    images = [store_image(service.store, "made", 64, 40, lambda y, x, p=p: p[y, x]) for p in PIXELS]
    name_as_cube(Runs(service.catalog, service.store), "made", images, count)
    return np.resize(PIXELS[:, 50, 9], count)


def test_an_answer_is_bounded_in_planes_and_in_time_and_the_client_goes_on(service, monkeypatch):
    wanted = make_cube(service, 300)
    for seconds, count in (600, 256), (0, 1):
        monkeypatch.setattr(spectrum, "READING_SECONDS", seconds)
        answer = service.http.get("/runs/made/spectrum?x=9&y=50").json()
        assert answer == {"values": wanted[:count].tolist(), "next": count}
        assert np.array_equal(service.client.spectrum("made", 9, 50), wanted)


def test_the_viewer_opens_a_cube_whose_products_are_not_listed_and_fetches_each_value_once(service):
    make_cube(service, 1000)
    with browsing(service.url) as page:
        answers = []
        page.on("response", lambda answer: "/spectrum?" in answer.url and answers.append(answer))
        page.goto(f"{service.url}/#token={TOKEN}")
        page.get_by_role("link", name="view").click()
        await_sky(page)
        page.get_by_label("Channel").fill("999")
        expect(page.locator("#trail")).to_contain_text("0999-image")
        expect(page.locator(".axis output")).to_have_text("999: 1.00999 GHz")
        page.mouse.click(500, 300)
        expect(page.locator(".axis canvas")).to_have_attribute("aria-busy", "false")
        assert sum(len(each.json()["values"]) for each in answers) == 1000
