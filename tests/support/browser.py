"""The machine's own Chromium, watched for anything that the page must never do."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from playwright.sync_api import Page, expect, sync_playwright

PATIENCE = 120_000  # ms; to end a hang, not to time anything


@contextmanager
def browsing(
    url: str, width: int = 1280, height: int = 800, refusals: Sequence[int] = (), offline=False
) -> Iterator[Page]:
    """Fails afterwards on any error or warning in the console, or any request to another host.

    Chromium logs each refused request as an error, so give the statuses that are meant to occur,
    and say whether the test goes `offline`.
    """
    chromium = shutil.which("chromium") or shutil.which("chromium-browser")
    assert chromium, "Install Chromium: scripts/system-packages.sh test-tools"
    offences: list[str] = []

    def check_message(message):
        meant = any(f"status of {status}" in message.text for status in refusals)
        meant |= offline and "ERR_INTERNET_DISCONNECTED" in message.text
        if message.type in ("error", "warning", "assert") and not meant:
            offences.append(message.text)

    def check_request(request):
        if not request.url.startswith(f"{url}/"):
            offences.append(f"Asked for {request.url}")

    expect.set_options(timeout=PATIENCE)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium)
        page = browser.new_page(viewport={"width": width, "height": height})
        page.set_default_timeout(PATIENCE)
        page.on("console", check_message)
        page.on("pageerror", lambda error: offences.append(error.stack))
        page.on("request", check_request)
        try:
            yield page
        finally:
            browser.close()
            assert not offences, "\n".join(offences)


def await_sky(page: Page) -> None:
    """Until the viewer has stopped moving, and has every tile that is in view."""
    page.evaluate("new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done)))")
    expect(page.locator(".sky")).to_have_attribute("aria-busy", "false")
