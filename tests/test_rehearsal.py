"""The rehearsal keeps working as the product changes, and its arithmetic is sound."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from benchmarks.rehearsal import keeping, observation
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.observation import SimulatedTable, admit, admit_or_reuse
from benchmarks.rehearsal.tables import Table
from skyfacet.admission.submission import quick_submission
from skyfacet.admission.workflows.selfcal import NO_ROOM_FOR_SCREENS
from skyfacet.api.schemas import NewSelfcal
from skyfacet.operations.refine import memory
from skyfacet.simulate.presets import TRUE_DUMPS
from skyfacet.state.records import SimulationSpec
from tests.support.rehearsals import UNIT_SECONDS, facets_on, rehearse

TINY = [
    f"--set={each}" for each in ("antennas=24", "channels=128", "dumps=4", "size=256", "field=2")
]


@pytest.mark.parametrize(
    ("kind", "stage"),
    [("invert", "Invert"), ("predict", "Predict"), ("selfcal", "Restore"), ("cube", "ImagePlanes")],
)
def test_the_command_takes_a_run_to_its_end_and_prints_json(kind, stage):
    """If the workflow wants other steps or statistics, run `benchmarks.rehearsal.recording`."""
    command = [sys.executable, "-m", "benchmarks.rehearsal", kind, "--nodes=2", "--cores=2", *TINY]
    root = Path(__file__).parents[1]
    lines = subprocess.check_output([*command, "--small-every=0"], cwd=root, text=True).splitlines()
    figures = json.loads(lines[-1])
    assert any(line.startswith(stage) for line in lines)
    assert any(line.startswith("residual-suspects") for line in lines) == (kind == "selfcal")
    assert figures.keys() >= {"hours", "small_run_p99_seconds"}
    assert 0 < figures["gridders_busy"] < 1 and 0 < figures["coordinator_busy"] < 1
    assert figures["retired_workers"] == 0


def test_a_listed_model_spares_a_predict_most_of_its_time_on_slow_links():
    command = [sys.executable, "-m", "benchmarks.rehearsal", "predict", "--nodes=4", "--cores=2"]
    command += [*TINY, "--set=size=2048", "--small-every=0", "--link=0.1"]
    dense, listed = (
        subprocess.check_output(command + more, cwd=Path(__file__).parents[1]).splitlines()[-1]
        for more in ([], ["--components=100"])
    )
    assert json.loads(listed)["roofline_hours"] < json.loads(dense)["roofline_hours"] / 2


def test_a_rehearsal_behind_an_ionosphere_reaches_its_end():
    command = [sys.executable, "-m", "benchmarks.rehearsal", "selfcal", "--nodes=2", "--cores=2"]
    command += [*TINY, "--screens", "--small-every=0", "--jobs=2"]
    lines = subprocess.check_output(command, cwd=Path(__file__).parents[1], text=True).splitlines()
    assert any(line.startswith("residual-final-0") for line in lines)  # as screens begin again
    assert json.loads(lines[-1])["hours"] > 0


def test_the_true_passes_are_timed_by_kind_and_added_up():
    command = [sys.executable, "-m", "benchmarks.true_pass", "--units=1", "--cores=1", *TINY]
    lines = subprocess.check_output(command, cwd=Path(__file__).parents[1], text=True).splitlines()
    figures = json.loads(lines[-1])
    assert figures["ns"].keys() >= {"Density", "Psf", "ResidualAndSolve"}
    assert figures["roofline_ns"]["ResidualAndSolve"] > 2 * figures["roofline_ns"]["Psf"] > 0
    in_all = sum(each * figures["reads"][kind] for kind, each in figures["ns"].items())
    assert figures["whole_run_ns"] == pytest.approx(in_all, rel=0.01)


def test_a_sample_of_the_units_gives_the_time_of_them_all():
    whole, sampled = (rehearse(Hardware(4, 4, 64), 16, sample=n).steps[0] for n in (16, 4))
    assert (whole.rehearsed, sampled.rehearsed) == (1, 0.25)
    assert whole.seconds == pytest.approx(16 * UNIT_SECONDS, rel=0.2)
    assert sampled.seconds == pytest.approx(whole.seconds, rel=0.1)


def test_what_a_pass_does_once_is_not_multiplied_with_its_sample():
    """Its tiles are written to a slow disk, and its units read nothing."""
    hardware = Hardware(4, 4, 64, disk=1e6)
    whole, sampled = (rehearse(hardware, 8, sample=n).steps[0] for n in (8, 1))
    assert whole.needs["disks"] > UNIT_SECONDS / 10
    assert sampled.needs["disks"] < 1.5 * whole.needs["disks"]


def test_sums_that_all_go_to_one_facet_hold_a_pass_back():
    hardware = Hardware(4, 4, 64, link=1e6)
    facets = facets_on(hardware)
    of_unit = UNIT_SECONDS * hardware.link / 2
    even, uneven = (
        rehearse(hardware, 2, slow_bytes=each).steps[0]
        for each in ((of_unit / facets,) * facets, (of_unit,) + (0.0,) * (facets - 1))
    )
    assert uneven.seconds > hardware.gridders * UNIT_SECONDS > 2 * even.seconds


def test_gains_that_nothing_keeps_are_fetched_for_every_unit():
    hardware, table = Hardware(4, 4, 64), Table(1, 2**30, is_kept=False)
    again, once, on_disk = (
        rehearse(hardware, 4, tables=(each,)).steps[0]
        for each in (table, table._replace(is_kept=True), table._replace(is_expected=True))
    )
    fetched = 4 * hardware.cores * table.tile_bytes / hardware.link
    assert again.needs["links"] == pytest.approx(fetched, rel=0.1)
    assert once.needs["links"] == pytest.approx(fetched / 4, rel=0.2)
    assert again.seconds > once.seconds
    assert on_disk.needs["links"] < once.needs["links"] / 2
    assert on_disk.needs["disks"] == pytest.approx(2 * table.tile_bytes / hardware.disk, rel=0.1)


def test_plans_that_were_kept_under_other_rules_are_made_again(monkeypatch, tmp_path):
    table = SimulatedTable(SimulationSpec("demo", 1, {"dumps": 1}))
    for rules in ("old", "old", "new"):
        monkeypatch.setattr(keeping, "code", lambda rules=rules: rules)
        admit_or_reuse("invert", table, Hardware(2, 2, 64), tmp_path)
    assert len(list(tmp_path.glob("invert-*"))) == 2


def test_an_ingest_that_takes_half_the_cores_doubles_a_pass():
    half = 0.5 * 16 / Hardware.ingest_cost
    alone, beside = (rehearse(Hardware(4, 4, 64, ingest=n), 3).steps[0] for n in (0, half))
    assert beside.seconds == pytest.approx(2 * alone.seconds, rel=0.1)


def test_a_first_read_of_a_remote_store_also_fills_the_caches():
    local, remote = (
        rehearse(Hardware(4, 4, 64, is_remote=each), 2, unit_visibilities=10**9).steps[0]
        for each in (False, True)
    )
    assert remote.needs["disks"] == pytest.approx(2 * local.needs["disks"], rel=0.02)


def test_a_narrow_uplink_holds_its_rack_back():
    wide = Hardware(4, 4, 64, rack_nodes=2)
    narrow = replace(wide, uplink=wide.link / 20)
    free, held = (rehearse(each, 2, unit_visibilities=10**9).steps[0] for each in (wide, narrow))
    of_rack = narrow.rack_nodes * narrow.between_racks * held.needs["links"] * narrow.link
    assert held.needs["uplink"] == pytest.approx(of_rack / narrow.uplink, rel=0.3)
    assert held.seconds == pytest.approx(held.needs["uplink"], rel=0.05)
    assert held.seconds > 4 * free.seconds


def test_a_lost_facet_costs_its_unsaved_work_and_a_lost_leader_does_not():
    """Halfway through, no checkpoint has yet fallen due."""
    outcome = rehearse(Hardware(8, 2, 64, rack_nodes=2), 6, faults=True)
    added = {each.fault: each.seconds / UNIT_SECONDS for each in outcome.faults}
    assert added["leader"] < 1
    assert all(2 < added[fault] < 6 for fault in ("machine", "rack"))


def test_the_true_self_calibration_is_accepted_by_a_sample_and_has_a_spectrum(monkeypatch):
    """A sample is not enough if the solver's sums leave a gridder no room for a whole chunk."""
    monkeypatch.setattr(observation, "DISTINCT_BLOCKS", 8)
    table = SimulatedTable(SimulationSpec("karoo", 1, {"dumps": TRUE_DUMPS}))
    api = observation.Api(table, Hardware(500, 8, 64))
    request = NewSelfcal(**api.common, image=table.simulation.image, weighting=observation.BRIGGS)
    run = quick_submission(api, "true", request).run
    assert run.provisional and not run.warnings


def test_nodes_of_4_gib_a_core_accept_a_self_calibration_of_16384_pixels():
    table = SimulatedTable(
        SimulationSpec("karoo", 1, {"size": 16384, "channels": 4000, "dumps": 14})
    )
    run = admit("selfcal", table, Hardware(32, 8, 32)).submission.run
    assert run.state == "queued" and not run.provisional and not run.warnings


def test_a_run_that_has_no_room_for_screens_goes_on_without_them_and_says_so(monkeypatch):
    table = SimulatedTable(
        SimulationSpec("karoo", 1, {"antennas": 90, "size": 256, "channels": 16})
    )
    monkeypatch.setattr(memory, "CELLS_BYTES", 2**36)
    run = admit("selfcal", table, Hardware(2, 8, 32)).submission.run
    assert run.warnings == (NO_ROOM_FOR_SCREENS,)
