"""Self-calibration through the service: against the true sky, under faults, and when it fails."""

import json
from dataclasses import replace

import numpy as np
import pytest
import xarray
from astropy.io import fits
from astropy.wcs import WCS
from playwright.sync_api import expect

from skyfacet.client import Client, Parent, RunOptions, Weighting
from skyfacet.client.cycles import cycles
from skyfacet.client.models import Model
from skyfacet.client.notebook.runs import Run
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.fits import image_header
from skyfacet.formats.output import ImageMetadata
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.simulate import Simulation
from tests.support.browser import browsing
from tests.support.clusters import kill_as_steps_begin, local_cluster, wait_for
from tests.support.commands import Shell
from tests.support.gains import referred
from tests.support.selfcal import GAIN_ERRORS, quality

PERFECT = {"antennas": 30, "dumps": 16, "channels": 8, "size": 256, "field": 2.0, "reach": 0.6}
PERFECT |= {"density_ratio": 5, "sources": 9, "extended": 0, "noise": 0.02}
FEW = {"antennas": 20, "reach": 0.3, "noise": 0.005}
SKIES = {
    "drifting": PERFECT | GAIN_ERRORS,
    "steady": PERFECT | GAIN_ERRORS | FEW | {"gain_seconds": 1e9},
    "faint": PERFECT | {"noise": 10, "dumps": 64},
    "amplitudes": PERFECT | {"gain_amplitude": 0.1},
    "slight": PERFECT | {"gain_phase": 0.055, "gain_seconds": 1e9},
    "small": PERFECT | {"gain_phase": 0.08, "gain_seconds": 1e9},
    "perfect": PERFECT,
    "empty": PERFECT | {"sources": 0},
}
SIMULATIONS = {name: Simulation("standin", 5, **options) for name, options in SKIES.items()}
IMAGE = SIMULATIONS["drifting"].image
FOUR = RunOptions(facets=4, checkpoint_seconds=0.5)
BRIEF = replace(FINAL_CLEANING, nmiter=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=2) as cluster:
        with Client(home=cluster.home) as client:
            for name, options in SKIES.items():
                client.simulate("standin", name, seed=5, options=options)
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client


@pytest.fixture(scope="module")
def default(client):
    return client.wait(client.selfcal("drifting", IMAGE, FOUR).id)


def finished(client, name="drifting", texts=(), count=None, **keywords):
    chosen = cycles(
        count, BRIEF, {}, texts, keywords["parent"].cycle if "parent" in keywords else 0
    )
    image = SIMULATIONS[name].image
    return client.wait(client.selfcal(name, image, FOUR, cycles=chosen, **keywords).id)


def test_the_defaults_reach_the_noise_with_true_fluxes_on_seams_and_corners(client, default):
    assert not client.verify(default.id) and not default.warnings
    plain = client.wait(client.invert("drifting", IMAGE, FOUR, cleaning=FINAL_CLEANING).id)
    before, after = (quality(client, run.id, SIMULATIONS["drifting"]) for run in (plain, default))
    assert after.dynamic_range > 30 * before.dynamic_range
    assert after.rms < 1.5 * after.thermal
    assert after.flux_error < 0.01 < before.flux_error

    assert [cycle.name for cycle in default.cycles] == ["dirty", "1", "2", "3", "final"]
    assert [cycle.passes for cycle in default.cycles[:2]] == [2, 3]
    assert sum(cycle.passes for cycle in default.cycles) <= 20
    assert default.cycles[-1].noise == pytest.approx(after.rms, rel=0.1)
    assert default.cycles[-1].dynamic_range == pytest.approx(after.dynamic_range, rel=0.1)
    assert default.cycles[-1].thermal_noise == pytest.approx(after.thermal, rel=0.05)
    assert default.cycles[-1].thermal_ratio == pytest.approx(after.rms / after.thermal, rel=0.05)
    assert default.cycles[-1].deepest_negative == pytest.approx(client.image(default.id).min())

    found = client.gains(default.id).gain.to_numpy()[:, 0]
    ratios = found / SIMULATIONS["drifting"].gains()[:, 0]
    assert np.abs(ratios).std() < 0.005


def test_steady_errors_on_few_antennas_do_not_leave_the_sky_displaced(client):
    simulation, run = SIMULATIONS["steady"], finished(client, "steady")
    after, found = quality(client, run.id, simulation), client.gains(run.id).gain.to_numpy()[:, 0]
    assert after.rms < 1.2 * after.thermal and after.flux_error < 0.01
    assert np.angle(found / referred(simulation.gains()[:, 0])).std() < 0.002


@pytest.mark.parametrize(
    ("preset", "options", "multiscale"),
    [
        ("wide", {"antennas": 30, "dumps": 12, "noise": 0.03}, False),
        ("demo", {"antennas": 48, "dumps": 12, "noise": 0.1, "sources": 20}, False),
        ("standin", PERFECT | {"sources": 30, "extended": 1}, True),
    ],
    ids=["wide", "extended", "multiscale"],
)
def test_hard_cases_converge(client, preset, options, multiscale):
    """Without the PSF's damping, balanced solves, and radler's wider padding, they do not."""
    options = {"size": 256, "channels": 4} | options | GAIN_ERRORS
    simulation = Simulation(preset, 2, **options)
    final = replace(FINAL_CLEANING, multiscale=multiscale, spectral_terms=1)
    client.simulate(preset, preset, seed=2, options=options)
    chosen = cycles(None, final, {})
    run = client.wait(client.selfcal(preset, simulation.image, cycles=chosen, cleaning=final).id)
    after = quality(client, run.id, simulation)
    assert not run.warnings and after.rms < 1.5 * after.thermal and after.flux_error < 0.013


def test_the_image_is_the_same_when_workers_and_the_leader_die(cluster, client, default):
    again = client.selfcal("drifting", IMAGE, FOUR).id
    roles = {"gains-1-1": "facet_worker", "residual-2-2": "coordinator"}
    seen = kill_as_steps_begin(cluster, client, again, roles)
    client.wait(again)
    assert seen == sorted(seen)
    assert np.abs(client.image(again) - client.image(default.id)).max() < default.cycles[-1].noise


def test_faint_sources_with_no_gain_errors_come_to_no_harm(client):
    simulation, run = SIMULATIONS["faint"], client.wait(client.selfcal("faint", IMAGE, FOUR).id)
    assert "left the data as they are" in run.warnings[0] and run.chief_gains is None
    plain = client.wait(client.invert("faint", simulation.image, FOUR, cleaning=FINAL_CLEANING).id)
    assert run.cycles[-1].noise == pytest.approx(plain.cycles[-1].noise, rel=0.1)
    assert np.abs(client.image(run.id) - client.image(plain.id)).max() < plain.cycles[-1].noise


@pytest.mark.parametrize("name", ["perfect", "drifting"])
def test_the_survey_subtracts_the_sources_that_a_small_image_leaves_out(client, tmp_path, name):
    run = client.wait(client.selfcal(name, replace(IMAGE, size=96), FOUR).id)
    assert "survey-sources" in run.gain_tables and not client.verify(run.id)
    thermal = PERFECT["noise"] / float(SIMULATIONS[name].tally().weight_sum) ** 0.5
    assert client.image(run.id).std() < 1.2 * thermal
    client.export_gains(run.id, tmp_path / "gains.h5")


def test_errors_in_amplitude_alone_are_corrected(client):
    simulation, run = SIMULATIONS["amplitudes"], finished(client, "amplitudes")
    after = quality(client, run.id, simulation)
    assert not run.warnings and after.rms < 1.2 * after.thermal and after.flux_error < 0.01


def test_gains_that_do_not_improve_the_image_are_rolled_back(client):
    """The errors are so slight that they are significant only when all the dumps are joined."""
    flat = replace(FINAL_CLEANING, spectral_terms=1)
    chosen = cycles(3, flat, {"seconds": "24h", "refined": False})
    run = client.wait(client.selfcal("slight", IMAGE, cycles=chosen, cleaning=flat).id)
    assert "with gains" in run.warnings[0] and run.chief_gains is None
    assert not client.verify(run.id)
    plain = client.wait(client.invert("slight", IMAGE, cleaning=flat).id)
    assert np.abs(client.image(run.id) - client.image(plain.id)).max() < plain.cycles[-1].noise


def test_gains_for_errors_half_as_large_again_are_kept_and_bring_the_image_nearer_the_truth(client):
    flat = replace(FINAL_CLEANING, spectral_terms=1)
    chosen = cycles(3, flat, {"seconds": "24h", "refined": False})
    run = client.wait(client.selfcal("small", IMAGE, cycles=chosen, cleaning=flat).id)
    plain, true = (  # the same noise, without the errors
        client.image(client.wait(client.invert(name, IMAGE, cleaning=flat).id).id)
        for name in ("small", "perfect")
    )
    assert run.chief_gains and np.std(client.image(run.id) - true) < 0.7 * np.std(plain - true)


def test_a_solve_that_flags_everything_stops_and_keeps_the_cycle_before(client):
    run = finished(
        client, texts=["1:refined=false", "2:min_snr=1e6,seconds=0,refined=false"], cleaning=BRIEF
    )
    warning, above_the_noise, cut_short = run.warnings
    assert "times the thermal noise" in above_the_noise and "--nmiter" in cut_short
    assert "cycle 2" in warning and "flagged 100%" in warning
    assert [(each.name, each.diverged) for each in run.cycles[1:]] == [
        ("1", False),
        ("2", True),
        ("final", False),
    ]
    assert client.gains_info(run.id).product == "gains-1-1"
    assert run.cycles[-1].noise < run.cycles[1].noise


def test_the_psf_and_the_beam_are_of_the_samples_that_the_gains_leave(cluster, client, tmp_path):
    first = finished(client, count=1, texts=["1:refined=false"], cleaning=BRIEF)
    assert first.steps[-1].psf == "psf"
    least = float(client.gains(first.id).snr.quantile(0.1))
    run = finished(client, count=1, texts=[f"1:min_snr={least},refined=false"], cleaning=BRIEF)
    assert client.gains_info(run.id).summary.flagged and not client.verify(run.id)
    assert sum(step.share for step in run.steps) == pytest.approx(1)

    wanted = client.wait(client.invert("drifting", IMAGE, FOUR, psf=True, gains=run.id).id).id
    Shell(cluster.home, tmp_path).run(f"export {run.id} -o sky.fits")
    psf = fits.getdata(tmp_path / "sky-psf.fits")[0, 0]
    assert np.abs(psf - client.image(wanted, "psf")).max() < 1e-6
    assert np.abs(psf - client.image(run.id, "psf")).max() > 1e-3
    np.testing.assert_allclose(Run(client, run.id).image("psf")[:, :], psf, atol=1e-7)
    with browsing(cluster.urls[0]) as page:
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.goto(f"{cluster.urls[0]}/#/runs/{run.id}")
        with page.expect_download() as download:
            page.get_by_role("button", name="Download psf").click()
        assert np.array_equal(fits.getdata(download.value.path())[0, 0], psf)
    ours, theirs = (client.manifest(id).image.beam for id in (run.id, wanted))
    assert ours.major == pytest.approx(theirs.major, rel=1e-5)


def test_an_empty_sky_is_left_uncalibrated(client):
    run = finished(client, "empty")
    assert "no source is bright enough" in run.warnings[0]
    assert run.chief_gains is None and not client.image(run.id, "model").any()


def test_a_branch_redoes_no_pass_and_outlives_its_parent(cluster, client):
    briggs = Weighting("briggs", 0.5)
    parent = finished(client, count=1, cleaning=BRIEF, weighting=briggs)
    origin, dirty = Parent(run=parent.id, cycle=1), client.image(parent.id, "dirty")
    with pytest.raises(ConflictError, match="not finished a cycle 2"):
        client.selfcal("drifting", IMAGE, parent=Parent(run=parent.id, cycle=2))
    with pytest.raises(BadInputError, match="size and scale"):
        client.selfcal("drifting", replace(IMAGE, size=128), parent=origin)
    natural = finished(client, count=0, cleaning=BRIEF, parent=origin)
    assert [cycle.passes for cycle in natural.cycles] == [2, 1, 1]

    branch = client.selfcal("drifting", IMAGE, weighting=briggs, parent=origin).id
    with pytest.raises(ConflictError, match="needs run"):
        client.delete_run(parent.id)
    branch = client.wait(branch)
    client.delete_run(parent.id)
    wait_for(lambda: not cluster.catalog.scan("trash/"), "the deletion")
    assert not client.verify(branch.id)
    assert [(each.name, each.passes) for each in branch.cycles[:2]] == [("dirty", 0), ("1", 1)]
    assert branch.cycles[1].noise == pytest.approx(parent.cycles[1].noise, rel=0.1)
    assert branch.cycles[-1].noise < parent.cycles[-1].noise / 5
    assert np.array_equal(client.image(branch.id, "dirty"), dirty)


def test_the_command_writes_every_output_and_its_settings_repeat_it(
    cluster, client, default, tmp_path
):
    shell = Shell(cluster.home, tmp_path)
    flags = f"--from {default.id}:2 --cycles 1 --cycle 3:nmiter=1,bands=2 --nmiter 1"
    printed = shell.run(f"selfcal drifting {flags} -o sky.fits")
    assert "dynamic range" in printed
    images = [f"sky{end}.fits" for end in ("", "-dirty", "-psf", "-model", "-residual", "-alpha")]
    spectra = client.manifest(default.id, "model").image.terms.count
    images += [f"sky-model-term{power}.fits" for power in range(spectra)]
    images += [f"sky-{band:04}-image.fits" for band in range(2 * spectra)]
    others = ["sky-sources.txt", "sky-catalogue.ecsv", "sky-gains.h5", "sky-gains.png"]
    others += ["sky-quality.json"]
    assert sorted(path.name for path in tmp_path.iterdir()) == sorted([*images, *others])
    shell.run(f"export {printed.split()[1]} --gains gains.zarr")
    assert xarray.open_zarr(tmp_path / "gains.zarr").gain.shape == (16, 2, 30)

    first = fits.getdata(tmp_path / "sky.fits").copy()
    (tmp_path / "same.toml").write_text(shell.run(f"settings {printed.split()[1]}"))
    again = shell.run("selfcal drifting --settings same.toml --detach").strip()
    shell.run(f"wait {again}")
    assert shell.run(f"export {again} -o sky.fits").count("Wrote") == len(images) + len(others)
    assert np.abs(fits.getdata(tmp_path / "sky.fits") - first).max() < default.cycles[-1].noise


def test_a_source_in_a_region_gets_gains_of_its_own(cluster, client, tmp_path):
    simulation = SIMULATIONS["drifting"]
    sky = simulation.model(slice(0, IMAGE.size), slice(0, IMAGE.size))
    y, x = np.unravel_index(sky.argmax(), sky.shape)
    header = image_header(IMAGE, simulation.pointing, "float32", ImageMetadata())
    place = WCS(header).celestial.pixel_to_world(x, y)
    (tmp_path / "a.reg").write_text(f'fk5\ncircle({place.ra.deg},{place.dec.deg},60") # text={{A}}')
    flags = f"--size {IMAGE.size} --scale {IMAGE.pixel!r}rad --directions 0 --regions a.reg"
    id = Shell(cluster.home, tmp_path).run(f"selfcal drifting {flags} --detach").strip()
    client.wait(id)
    [direction] = client.gain_table(id).directions
    assert direction.name == "A" and np.abs(np.subtract(direction.patches, (y, x))).max() < 4
    found = quality(client, id, simulation)
    assert found.rms < 1.3 * found.thermal and found.flux_error < 0.02


def test_the_page_shows_each_cycle(cluster, default):
    with browsing(cluster.urls[0]) as page:
        page.goto(f"{cluster.urls[0]}/#token={cluster.token}")
        page.goto(f"{cluster.urls[0]}/#/runs/{default.id}")
        rows = page.locator(".card", has_text="Dynamic range").locator("tbody tr")
        expect(rows).to_have_count(5)
        expect(rows.last).to_contain_text(f"{default.cycles[-1].dynamic_range:,.0f}")


def test_a_starting_model_calibrates_data_whose_own_image_shows_nothing(client):
    options = PERFECT | {"gain_phase": 150, "gain_seconds": 1, "dumps": 8}
    simulation = Simulation("standin", 6, **options)
    client.simulate("standin", "scrambled", seed=6, options=options)
    rough = 0.7 * simulation.model(slice(None), slice(None))
    start = Model.from_array(rough * (rough > 0.5 * rough.max()), IMAGE.pixel)
    run = client.wait(client.selfcal("scrambled", simulation.image, model=start).id)
    after, (y, x, fluxes) = quality(client, run.id, simulation), simulation.sky.points
    assert client.image(run.id, "dirty").max() < 0.3 * fluxes.max()
    assert after.rms < 1.3 * after.thermal
    assert client.image(run.id)[y, x] == pytest.approx(fluxes, rel=0.03)


def test_a_plan_follows_the_selection_and_the_cleaning_of_its_job(cluster, tmp_path):
    shell = Shell(cluster.home, tmp_path)
    flags = "plan drifting --size 256 --height 128 --scale 28.125asec --json"
    whole = json.loads(shell.run(flags))
    part = json.loads(shell.run(f"{flags} --channel-range 0 2"))
    split = json.loads(shell.run(f"{flags} --selfcal --cycles 2 --sub-bands 3"))
    assert part["visibilities"] < whole["visibilities"]
    assert split["sub_bands"] == 3
    assert 40 * 4 * 256**2 < split["room_in_store_bytes"] < split["quota_bytes"]
    assert "Give --selfcal too" in shell.refusal(f"{flags} --max-reads 7")


def test_a_plan_gives_the_reads_and_time_of_a_longer_run_on_more_nodes(cluster, tmp_path):
    shell = Shell(cluster.home, tmp_path)
    flags = "plan drifting --size 256 --scale 28.125asec --selfcal --json"
    here, there = (json.loads(shell.run(flags + more)) for more in ("", " --nodes 50"))
    longer = json.loads(shell.run(f"{flags} --nodes 50 --terabytes 0.0001"))
    assert (here["nodes"], there["nodes"], there["cores"]) == (2, 50, 400)
    assert there["estimated_seconds"] < min(here["estimated_seconds"], longer["estimated_seconds"])
    assert longer["visibilities"] == pytest.approx(1.25e7) and here["sub_bands"] > 1
