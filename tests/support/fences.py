"""Plain HTTP that takes fences, by the steps that docs/http.md gives."""

import httpx

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH, needs_fence


class Fences(httpx.Auth):
    """Gives a fence to each command that needs one and has none. `auth=None` sends one bare."""

    def sync_auth_flow(self, request):
        url = request.url
        is_needed = needs_fence(request.method, url.path, "id" in url.params)
        if FENCE_HEADER in request.headers or not is_needed:
            yield request
            return
        taken = yield httpx.Request(
            "POST",
            url.copy_with(path=FENCES_PATH, params={"path": url.path}),
            headers={"Authorization": request.headers.get("Authorization", "")},
            extensions=request.extensions,
        )
        if taken.is_success:
            request.headers[FENCE_HEADER] = taken.read().decode()
            while (answer := (yield request)).status_code == 412:
                request.headers[FENCE_HEADER] = answer.headers[FENCE_HEADER]
