"""What the page says of runs that wait or end badly, and how it bears a user's slips."""

import re
import time
from dataclasses import replace
from typing import get_args

import numpy as np
import pytest
from playwright.sync_api import expect

from skyfacet.data.sky import ImageGeometry
from skyfacet.state.cubes.planes import PLANES
from skyfacet.state.records import LivePassProgress, WaitCause, encode
from skyfacet.state.runs import Runs, receipt_key
from tests.support.browser import await_sky, browsing
from tests.support.images import name_as_cube, name_as_result, store_image
from tests.support.service import SIMULATION, TOKEN

PIXELS = np.random.default_rng(0).standard_normal((256, 256), np.float32)


def queue_inverts(service, count):
    service.add_node()
    service.simulate()
    return [service.client.invert("obs", SIMULATION.image).id for _ in range(count)]


def stored_image(service):
    return store_image(service.store, "made", 256, 256, lambda y, x: PIXELS[y, x])


def amend(service, id, **changes):
    run = Runs(service.catalog, service.store).get(id)
    service.catalog.commit({}, {f"runs/{id}": encode(replace(run, **changes))})


def test_each_reason_for_waiting_is_shown_as_the_service_gives_it(service):
    """tests/simulation/test_wait_causes.py checks that the coordinator gives the true ones."""
    causes = get_args(WaitCause)
    *ids, paused = queue_inverts(service, len(causes) + 1)
    for id, cause in zip(ids, causes, strict=True):
        live = LivePassProgress(
            0.5, 0, 0, f"some {cause}", time.time(), cause=cause, seconds_left=9
        )
        service.catalog.commit({}, {f"live/{id}": encode(live)})
    service.client.pause(paused)
    waits = {id: service.client.status(id).waiting for id in [*ids, paused]}
    assert [each.code for each in waits.values()] == [*causes, "paused"]
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        expect(page.locator(".figure", has_text="Runs")).to_contain_text(f"{len(waits)} waiting")
        for id, waiting in waits.items():
            row = page.get_by_role("row", name=id)
            expect(row).to_contain_text(waiting.reason)
            expect(row.locator(".state")).to_have_text("paused" if id == paused else "waiting")
            row.get_by_role("link").click()
            expect(page.locator(".notice")).to_have_text(waiting.reason)
            expect(page.locator(".figure", has_text="Time left")).not_to_contain_text("9.0 s")
            page.go_back()


def test_a_double_click_pauses_one_run_and_moves_no_row(service):
    ids = queue_inverts(service, 3)
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        page.get_by_role("button", name="pause").first.dblclick()
        expect(page.get_by_role("button", name="resume")).to_be_enabled()
        expect(page.locator("td small", has_text="invert")).to_have_text(
            [re.compile(id) for id in ids]
        )
    assert [service.client.status(id).paused for id in ids] == [True, False, False]


def test_a_long_queue_is_shown_a_page_at_a_time_and_may_be_only_ones_own(service):
    ids = queue_inverts(service, 32)
    own = service.user("one").invert("obs", SIMULATION.image).id
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={service.client.users.issue('one').token}")
        names = page.locator("td small", has_text="invert")
        expect(names).to_have_count(30)
        page.get_by_role("button", name="Next").click()
        expect(names).to_have_text([re.compile(id) for id in [*ids[30:], own]])
        page.get_by_label("Only mine").check()
        expect(names).to_have_text([re.compile(own)])


@pytest.mark.parametrize("form", [" “{token}” ", "'{url}/#token={token}'"])
def test_a_token_may_be_pasted_in_quotes_or_as_its_link(service, form):
    service.add_node()
    with browsing(service.url) as page:
        page.goto(service.url)
        pasted = form.format(token=TOKEN, url=service.url)
        for text, outcome in [("tö—ken", "That token is wrong"), (pasted, "node0")]:
            page.get_by_label("Token").fill(text)
            page.get_by_role("button", name="Sign in").click()
            expect(page.get_by_text(outcome)).to_be_visible()


def test_a_view_that_is_opened_offline_appears_once_the_network_is_back(service):
    [id] = queue_inverts(service, 1)
    with browsing(service.url, offline=True) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        link = page.get_by_role("link", name="obs")
        expect(link).to_be_visible()
        page.context.set_offline(True)
        link.click()
        expect(page.get_by_role("alert")).to_have_text("This node does not answer.")
        page.context.set_offline(False)
        expect(page.get_by_role("heading", name="obs")).to_be_visible()
        expect(page.get_by_role("alert")).to_be_hidden()
        assert page.url.endswith(id)


def test_a_run_that_warns_does_not_look_like_a_good_one(service):
    name_as_result(Runs(service.catalog, service.store), "made", stored_image(service))
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        expect(page.locator(".state.complete")).to_have_text("complete")
        amend(service, "made", warnings=("Cleaning diverged.",))
        expect(page.locator(".state.doubt")).to_have_text("complete, 1 warning")


def test_the_readout_follows_the_sky_when_keys_move_it(service):
    name_as_result(Runs(service.catalog, service.store), "made", stored_image(service))
    with browsing(service.url) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        page.get_by_role("link", name="view").click()
        await_sky(page)
        page.mouse.click(500, 400)
        before = page.inner_text("#pixel")
        page.keyboard.press("ArrowRight")
        expect(page.locator("#pixel")).not_to_have_text(before)
        await_sky(page)
        after = page.inner_text("#pixel")
        page.mouse.move(400, 300)
        page.mouse.move(500, 400)
        expect(page.locator("#pixel")).to_have_text(after)


def test_a_plane_appears_once_it_is_finished_or_is_said_to_be_missing_for_good(service):
    name_as_cube(Runs(service.catalog, service.store), "made", [stored_image(service)], 3)
    keys = [receipt_key("made", PLANES, plane) for plane in (1, 2)]
    receipt = service.catalog.get(keys[0]).value
    service.catalog.commit({}, {}, keys)
    amend(service, "made", state="running")
    with browsing(service.url, refusals=[409]) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        page.goto(f"{service.url}/#/runs/made/0000-image")
        await_sky(page)
        notice = page.locator(".preparing")
        page.get_by_label("Channel").fill("1")
        expect(notice).to_have_text("This plane is not finished.")
        service.catalog.commit({}, {keys[0]: receipt})
        expect(page).to_have_url(re.compile("0001-image$"))
        expect(notice).to_be_hidden()
        page.get_by_label("Channel").fill("2")
        expect(notice).to_have_text("This plane is not finished.")
        amend(service, "made", state="cancelled")
        expect(notice).to_have_text("The run ended without this plane.")


def test_a_phone_shows_a_rectangle_across_its_width_and_a_tap_reads_a_pixel(service):
    image = replace(stored_image(service), geometry=ImageGeometry.rectangle(256, 128, 1e-5))
    name_as_result(Runs(service.catalog, service.store), "made", image)
    with browsing(service.url, width=375, height=700) as page:
        page.goto(f"{service.url}/#token={TOKEN}")
        page.get_by_role("link", name="view").click()
        await_sky(page)
        assert page.locator(".sky").bounding_box()["width"] == 375
        assert page.evaluate("document.documentElement.scrollWidth") == 375
        touch = {"clientX": 187, "clientY": 260, "pointerType": "touch"}
        page.locator(".sky").dispatch_event("pointerdown", touch)
        expect(page.locator("#value")).to_contain_text("Jy/beam")
