"""The user who scrubs excuses a miss only if a late upload can explain it."""

import json
from collections.abc import Iterator

import pytest

from tests.audit.operators import Scrubber
from tests.audit.outsider import Outsider
from tests.audit.team import Team
from tests.audit.users import Line, Record


@pytest.fixture(scope="module")
def outsider(tmp_path_factory) -> Iterator[Outsider]:
    outsider = Outsider(tmp_path_factory.mktemp("scrubbed") / "home")
    outsider.up(1)
    yield outsider
    outsider.kill_everything()


@pytest.mark.parametrize(
    ("seed", "answers_lost", "first_scrub", "found"),
    [
        (1, True, "follows a late upload", True),
        (3, False, "follows a late upload", False),
        (5, True, "is blind", False),
    ],
)
def test_only_a_late_upload_excuses_a_scrub(
    outsider, tmp_path, seed, answers_lost, first_scrub, found
) -> None:
    urls, token, catalog, store = outsider.access()
    uploads: dict[str, bytes] = {}

    class Forgetful(Team):
        def ask(self, method: str, path: str, url: str, body=None, *more, **manner) -> Line:
            line = super().ask(method, path, url, body, *more, **manner)
            if "/chunks?" in path and path not in uploads:
                uploads[path] = body
                return line | {"status": 0} if answers_lost else line
            return line

        def insist(self, method: str, path: str, body=None, **manner) -> Line:
            line = super().insist(method, path, body, **manner)
            return line if answers_lost else line | {"in_doubt": 0}  # whatever the machine's speed

    class Overtaken(Scrubber):
        def _problems(self, read_all: bool) -> list[str]:
            if not uploads:
                return super()._problems(read_all)
            sent = [uploads.pop(path) for path in list(uploads)]
            if first_scrub == "is blind":
                return []
            id = team.insist("GET", f"/observations/n{seed}")["answer"]["id"]
            keys = store.keys(f"observations/{id}/chunks/")
            in_order = sorted(keys, key=lambda key: int(key.rpartition("/")[2].partition("-")[0]))
            for key, body in zip(in_order, sent, strict=True):
                store.put(key, body)
            return super()._problems(read_all)

    team = Forgetful(Record(tmp_path), urls, token, catalog, store)
    backends = (
        f"--catalog=sqlite://{outsider.home}/catalog.sqlite",
        f"--store={outsider.home}/store",
    )
    Overtaken(team, token, store, backends).find_damage(seed)
    lines = map(json.loads, (tmp_path / "record.jsonl").read_text().splitlines())
    [judged] = [line for line in lines if line["event"] == "scrubbed" and line["planted"]]
    assert any(judged["planted"] in each for each in judged["problems"]) == found
