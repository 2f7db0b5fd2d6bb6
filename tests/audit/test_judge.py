"""A short record with no faults is judged sound, and is not once it has been tampered with."""

import json
import re
import time
from collections.abc import Callable
from fractions import Fraction
from pathlib import Path

import pytest

from tests.audit.continuers import Continuer
from tests.audit.cubers import Cuber
from tests.audit.followers import Follower
from tests.audit.mosaic_judge import MosaicJudge
from tests.audit.mosaickers import Mosaicker
from tests.audit.outsider import Outsider
from tests.audit.polarimetrists import Polarimetrist
from tests.audit.specialists import Specialist
from tests.audit.surveyors import Surveyor
from tests.audit.team import Astronomer, Team
from tests.audit.users import Line, Record
from tests.support.clusters import wait_for

SOLVING = 2
"""A seed whose work is a solve, and then an invert with its gains."""
SHIFTING, REFINING = 24, 10
"""A specialist's seeds, for a model with spectra in another direction, and for chains of gains."""
OUTSIDE, FLARE, INTERFERENCE = 300_000, 300_001, 300_020
"""A surveyor's seeds, whose runs it does not cancel."""
SNAPSHOTS, CLEANED, CORRECTED, SPECTRA = 900_000, 900_002, 900_004, 900_008
"""A cuber's seeds, likewise."""
BATCHED, ABANDONED, WEIGHTED = 950_000, 950_002, 950_003
"""A follower's seeds."""
JOINED = 980_002
"""A mosaicker's seed, whose runs it does not cancel."""
SNAPSHOTS_OF_U, CLEAN_OF_Q = 920_004, 920_006
"""A polarimetrist's seeds, likewise."""
FROM_AN_UPLOAD, FROM_A_RUN = 940_000, 940_002
"""A continuer's."""


def other_weights(line: Line) -> None:
    if line["method"] == "PUT" and line["path"] == f"/runs/t{SOLVING}-1":
        line["sent"]["weighting"] = {"scheme": "briggs", "robust": -0.4}


def a_chunk_counted_twice(line: Line) -> None:
    if "/manifest" in line["path"] and line["status"] == 200:
        line["answer"]["counted"][-1]["chunks"] += 1


def a_deleted_thing_is_back(line: Line) -> None:
    if line["intent"] == "deleted":
        line["status"] = 204


def shares_that_exceed_the_whole(line: Line) -> None:
    if isinstance(line["answer"], dict) and "steps" in line["answer"]:
        line["answer"]["steps"][0]["share"] += 0.01


def work_lost_with_no_damage(line: Line) -> None:
    if isinstance(line["answer"], dict) and "steps" in line["answer"]:
        line["answer"] |= {"progress": None, "lost_progress": 0.1, "warnings": ["It is redone."]}


def an_inflated_significance(line: Line) -> None:
    if isinstance(line["answer"], dict) and "summary" in line["answer"]:
        line["answer"]["summary"]["phase_significance"] *= 1.01


def the_other_choice_of_amplitudes(line: Line) -> None:
    if isinstance(line["answer"], dict) and "summary" in line["answer"]:
        line["answer"]["amplitudes_applied"] ^= True


TAMPERINGS = {
    an_inflated_significance: "significances are right",
    the_other_choice_of_amplitudes: "amplitudes are applied as documented",
    other_weights: "images are within 1e-6",
    a_chunk_counted_twice: "counts are exact",
    a_deleted_thing_is_back: "deleted things are gone",
    shares_that_exceed_the_whole: "steps add up",
    work_lost_with_no_damage: "progress is null only after damage",
}


def another_centre(line: Line) -> None:
    if line["method"] == "PUT" and line["path"] == f"/runs/t{SHIFTING}-0":
        line["sent"]["selection"]["centre"][0] += 1e-8


def directions_moved_outside_in_one_twin(line: Line) -> None:
    if line["path"].startswith(f"/runs/t{REFINING}-1/gains?") and line["answer"]["chain"]:
        for direction in line["answer"]["chain"]["directions"]:
            direction["patches"] = []


SPECIAL_TAMPERINGS = {
    another_centre: "residuals are within 1e-6",
    directions_moved_outside_in_one_twin: "chains do not depend on faults",
}


def a_brighter_source_outside(line: Line) -> None:
    if "/manifest" in line["path"] and line["status"] == 200 and line["answer"]["surveyed"]:
        line["answer"]["surveyed"]["outside"][0]["points"][0]["spectrum"][0] *= 1.01


def a_flare_elsewhere(line: Line) -> None:
    if line["path"].endswith("/manifest?product=survey-2") and line["status"] == 200:
        line["answer"]["surveyed"]["transients"][0]["l"] += 1e-7


def no_wish_to_reject(line: Line) -> None:
    if line["method"] == "PUT" and line["path"] == f"/runs/t{INTERFERENCE}-0":
        line["sent"]["strategy"] = {"outliers": 0}


def other_weights_in_planes(line: Line) -> None:
    if line["method"] == "PUT" and line["path"] == f"/runs/t{CLEANED}-0":
        line["sent"]["weighting"] = {"scheme": "briggs", "robust": -0.4}


def a_sample_counted_twice(line: Line) -> None:
    if "/manifest" in line["path"] and line["status"] == 200:
        counted = line["answer"]["counted"][0]
        counted["exact_weight_sum"] = str(Fraction(counted["exact_weight_sum"]) + 1)


def a_wider_beam(line: Line) -> None:
    if "/manifest" in line["path"] and line["status"] == 200 and line["answer"]["image"]["beam"]:
        line["answer"]["image"]["beam"]["major"] *= 1.01


def another_place(line: Line) -> None:
    if line["method"] == "PUT" and line["path"] == f"/runs/t{SPECTRA}-0":
        line["sent"]["places"][1][0] += 1e-8


def a_spectrum_backwards(line: Line) -> None:
    if "/spectrum?" in line["path"] and None not in line["answer"]["values"]:
        line["answer"]["values"].reverse()


def a_gap_in_a_spectrum(line: Line) -> None:
    if "/spectrum?" in line["path"]:
        line["answer"]["values"][0] = None


def two_snapshots_swapped(line: Line) -> None:
    line["path"] = re.sub(
        "=t000([01])-image", lambda m: f"=t000{1 - int(m[1])}-image", line["path"]
    )


CUBE_TAMPERINGS = {
    a_spectrum_backwards: "a spectrum has just the finished planes' pixels",
    a_gap_in_a_spectrum: "a spectrum has just the finished planes' pixels",
    two_snapshots_swapped: "a Zarr cube has every plane",
    another_place: "spectral dumps are within 1e-6",
    other_weights_in_planes: "residual planes are within 1e-6",
    a_sample_counted_twice: "a plane's weight is exact",
    a_wider_beam: "restored planes are within 1e-6",
}


class HastyFollower(Follower):
    PAUSE = 0.2


def a_later_seal(line: Line) -> None:
    if "/seal?" in line["path"]:
        line["start"] += 1000


FOLLOW_TAMPERINGS = {
    a_later_seal: "a follower gives out no image of a part",
    a_chunk_counted_twice: "counts are exact",
}


def _mosaic_in(line: Line, twin: str = "") -> Line | None:
    is_manifest = re.match(rf"/runs/j\d+-{twin}\d?/manifest", line["path"])
    return line["answer"]["image"] if is_manifest and line["status"] == 200 else None


def a_mosaic_a_tenth_of_a_pixel_away(line: Line) -> None:
    if image := _mosaic_in(line):
        image["pointing"]["declination"] += image["geometry"]["pixel"] / 10


def a_mosaic_with_a_wider_beam(line: Line) -> None:
    if image := _mosaic_in(line):
        image["beam"]["major"] *= 1.2


def twins_that_differ(line: Line) -> None:
    if image := _mosaic_in(line, "1"):
        image["beam"]["major"] *= 1 + 1e-9


MOSAIC_TAMPERINGS = {
    a_mosaic_a_tenth_of_a_pixel_away: "a mosaic is the mean of its runs",
    a_mosaic_with_a_wider_beam: "a mosaic's weights are its noise",
    twins_that_differ: "mosaics do not depend on faults",
}


def the_frame_of_the_feeds(line: Line) -> None:
    if line["method"] == "PUT" and line["path"].startswith("/runs/t"):
        line["sent"]["parang"] = False


def another_model_to_go_on_from(line: Line) -> None:
    if line["method"] == "PUT" and line["path"] == f"/runs/t{FROM_A_RUN}-1":
        line["sent"]["continue_from"] = f"s{FROM_A_RUN}"


def tampered(folder: Path, copy: Path, tamper: Callable[[Line], None]) -> Path:
    lines = [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]
    for line in lines:
        if line["event"] == "http":
            tamper(line)
    copy.mkdir()
    (copy / "bodies").symlink_to(folder / "bodies")
    (copy / "record.jsonl").write_text("\n".join(map(json.dumps, lines)))
    return copy


@pytest.fixture
def submissions_win(monkeypatch) -> None:
    """Hold back a deletion that races a run until the run is accepted, as tamperings need it."""
    accepted, submit = set[str](), Astronomer.submit

    def submit_and_tell(self, run: str, *rest, **named) -> bool:
        try:
            return submit(self, run, *rest, **named)
        finally:
            accepted.add(run)

    def delete_soon(self, path: str, run: str) -> None:
        time.sleep(self._dice.uniform(0, 0.3))
        wait_for(lambda: run in accepted, "the submission")
        self._insist("DELETE", path, intent=f"needed by {run}")

    monkeypatch.setattr(Astronomer, "submit", submit_and_tell)
    monkeypatch.setattr(Astronomer, "_delete_soon", delete_soon)


@pytest.mark.usefixtures("submissions_win")
@pytest.mark.parametrize(
    ("user", "seeds", "tamperings"),
    [
        (Astronomer, [SOLVING], TAMPERINGS),
        (Specialist, [SHIFTING, REFINING], SPECIAL_TAMPERINGS),
        (Surveyor, [OUTSIDE], {a_brighter_source_outside: "the survey adds its sources"}),
        (Surveyor, [FLARE], {a_flare_elsewhere: "residuals are within 1e-6"}),
        (Surveyor, [INTERFERENCE], {no_wish_to_reject: "residual-flagged-"}),
        (Cuber, [SNAPSHOTS, CLEANED, CORRECTED, SPECTRA], CUBE_TAMPERINGS),
        (HastyFollower, [BATCHED, ABANDONED, WEIGHTED], FOLLOW_TAMPERINGS),
        (Mosaicker, [JOINED], MOSAIC_TAMPERINGS),
        (Polarimetrist, [SNAPSHOTS_OF_U, CLEAN_OF_Q], {the_frame_of_the_feeds: "within 1e-6"}),
        (Continuer, [FROM_AN_UPLOAD, FROM_A_RUN], {another_model_to_go_on_from: "within 1e-6"}),
    ],
    ids=[
        "astronomer",
        "specialist",
        "outside",
        "flare",
        "interference",
        "cubes",
        "following",
        "mosaics",
        "polarisation",
        "continued",
    ],
)
def test_the_judge_passes_a_true_record_and_no_other(tmp_path, user, seeds, tamperings) -> None:
    record, outsider = Record(tmp_path), Outsider(tmp_path / "home")
    outsider.up(2)
    try:
        team = Team(record, *outsider.access())
        team.start_team(0, astronomers=0)
        token = team.enrol("user", {})
        for seed in seeds:
            user(team, token, seed).work()
        team.finish(60)
    finally:
        outsider.kill_everything()
    assert MosaicJudge(tmp_path).problems == []
    for tamper, promise in tamperings.items():
        problems = MosaicJudge(tampered(tmp_path, tmp_path / tamper.__name__, tamper)).problems
        assert any(promise in problem for problem in problems), tamper.__name__
