"""The judge lets a product be missing only before it is listed, or once it has expired."""

import json

import pytest

from tests.audit.team_judge import TeamJudge


def line_of(moment: int, event: str) -> dict:
    """A read of the product that got this status, or a run's status with it at this stage."""
    line = {"event": "http", "method": "GET", "intent": "early", "start": moment, "end": moment}
    if event.isdigit():
        return line | {"path": "/runs/a/manifest?product=model", "status": int(event), "answer": {}}
    step = {"name": "model", "kind": "model", "expired": event == "expired"}
    status = {"steps": [step], "products": ["model"] * (event == "listed"), "gain_tables": []}
    return line | {"path": "/runs/a", "status": 200, "answer": status}


@pytest.mark.parametrize(
    ("events", "is_sound"),
    [
        ("unmade 404 listed 200", True),
        ("listed 404 expired", True),
        ("listed expired 404", True),
        ("listed 404", False),
        ("listed 404 listed expired", False),
        ("listed expired 404 listed", False),
        ("listed expired listed 404", False),
        ("listed expired 200", False),
    ],
)
def test_only_an_expiry_excuses_a_missing_product(tmp_path, events, is_sound) -> None:
    lines = [line_of(*each) for each in enumerate(events.split())]
    (tmp_path / "record.jsonl").write_text("\n".join(map(json.dumps, lines)))
    judge = TeamJudge(tmp_path)
    judge._products_stay("/runs/a", judge._got("GET", "/runs/a"))
    assert (not judge.problems) == is_sound
