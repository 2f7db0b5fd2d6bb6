"""The pushed data reach the code that they are meant for, and their judge can fail."""

from pathlib import Path

import numpy as np

from skyfacet.data.chunks import Sampling, footprints
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning import PlanOptions, WorkerResources, make_plan
from skyfacet.transform.units import Unit
from tests.audit import pushes, sky
from tests.audit.outsider import Outsider
from tests.audit.push_judge import PushJudge
from tests.audit.pushers import Pusher
from tests.audit.test_judge import tampered
from tests.audit.users import Line, Load, Record
from tests.support.methods import methods_used


def test_the_first_chunk_goes_through_a_lattice_and_the_second_along_rays() -> None:
    chunks = pushes.sender_file(1, 0)[:2]
    boxes = np.concatenate([footprints(each.uvw, [each.frequencies]) for each in chunks])
    image, resources = ImageGeometry(sky.SIZE, sky.PIXEL), WorkerResources(3, 3, 2**30, 2**31)
    layout = make_plan(image, boxes, resources, PlanOptions()).layout
    samplings = (Sampling(each.uvw, each.frequencies, each.rows) for each in chunks)
    first, second = (methods_used(Unit(layout, [each], "predict")) for each in samplings)
    assert "lattices" in first
    assert "rays" in second


def a_chunk_of_the_copy_twice(line: Line) -> None:
    if line["path"] in ("/observations/q1/chunks/0", "/observations/q1/chunks/1"):
        line["answer"] = FIRST_ANSWERS.setdefault("copy", line["answer"])


def a_predicted_chunk_twice(line: Line) -> None:
    if "/p1-predict/predicted/" in line["path"] and line["status"] == 200:
        line["answer"] = FIRST_ANSWERS.setdefault("predicted", line["answer"])


def a_sender_is_moved(line: Line) -> None:
    if line["path"].endswith("/progress"):
        line["answer"]["deliveries"][0]["first_chunk"] += 1


def a_chunk_is_unlisted(line: Line) -> None:
    if line["path"].endswith("/progress"):
        line["answer"]["received"].pop()


FIRST_ANSWERS: dict[str, str] = {}
TAMPERINGS = {
    a_chunk_of_the_copy_twice: "copies are exact",
    a_predicted_chunk_twice: "predictions name their rows",
    a_sender_is_moved: "a sender keeps its indices",
    a_chunk_is_unlisted: "accepted chunks stay listed",
}


def test_the_judge_of_pushes_passes_a_true_record_and_no_other(tmp_path: Path) -> None:
    record, outsider = Record(tmp_path), Outsider(tmp_path / "home", "--gridder-memory=900MiB")
    outsider.up(2)
    try:
        load = Load(record, *outsider.access())
        Pusher(load, 1).work()
        load.finish(60)
    finally:
        outsider.kill_everything()
    judge = PushJudge(tmp_path)
    assert judge.problems == []
    assert judge.evidence["pushed chunks cut into parts"] > 0
    assert set(judge.worst) == {"pushed invert", "pushed predict"}

    def every_tampering(line: Line) -> None:
        for tamper in TAMPERINGS:
            tamper(line)

    problems = PushJudge(tampered(tmp_path, tmp_path / "tampered", every_tampering)).problems
    for promise in TAMPERINGS.values():
        assert any(promise in problem for problem in problems), promise
