"""An export means what its run and its ingest meant. Each is compared with the set's own values."""

import shutil
from dataclasses import replace
from itertools import count
from pathlib import Path
from unittest import mock

import h5py
import numpy as np
import pytest
from casacore.tables import makecoldesc

from skyfacet.cli import app
from skyfacet.client import Client
from skyfacet.client.corrected import destinations
from skyfacet.client.ingest import open_files
from skyfacet.client.models import Model, SourceList
from skyfacet.data.selection import Selection
from skyfacet.data.spectra import ModelPlanes
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation
from skyfacet.state.records import Observation, Run, decode, encode
from tests.support.clusters import local_cluster
from tests.support.measurement_sets import edit

SIZES = {"antennas": 12, "channels": 8, "dumps": 6, "size": 64, "extended": 0, "noise": 0.05}
SIMULATION = Simulation("standin", 1, **SIZES)
IMAGE = SIMULATION.image
_NUMBERS = count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=1, cores_per_node=1) as running:
        yield running


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as connected:
        yield connected


@pytest.fixture
def path(tmp_path):
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    return tmp_path / "obs.ms"


def new_name():
    return f"obs{next(_NUMBERS)}"


def ingested(client, *paths, **choices):
    return client.ingest(open_files(paths, **choices), new_name()).name


def done(client, run):
    return client.wait(run.id).id


def column(path, name):
    with edit(path) as main:
        return main.getcol(name)


def sky(simulation=SIMULATION, factor=1.0):
    whole = slice(0, simulation.image.size)
    return Model.from_array(factor * simulation.model(whole, whole), simulation.image.pixel)


def regrouped(client, name):
    done(client, client.regroup(name, copy := new_name()))
    return copy


def as_format_4_stored_it(cluster, name):
    key = f"observations/{name}"
    record = replace(decode(Observation, cluster.catalog.get(key).value), copied_files=None)
    cluster.catalog.commit({}, {key: encode(record).replace(b'"copied_files":null,', b"")})


@pytest.mark.parametrize("history", ["original deleted", "copy of a copy", "format 4"])
def test_a_regrouped_copy_remembers_how_its_file_was_read(cluster, client, path, history):
    with edit(path) as main:
        manager = {"TYPE": "StandardStMan", "NAME": "Model", "SPEC": {}}
        main.addcols(makecoldesc("MODEL_DATA", main.getcoldesc("DATA")), manager)
        main.putcol("MODEL_DATA", before := 7 * main.getcol("DATA"))
        main.putcol("SIGMA", np.full_like(main.getcol("SIGMA"), 0.1))
    first = ingested(client, path, column="MODEL_DATA", weights="SIGMA")
    copy = regrouped(client, first)
    if history == "format 4":
        as_format_4_stored_it(cluster, copy)
    else:
        client.delete_observation(client.observation(first))
        copy = regrouped(client, copy) if history == "copy of a copy" else copy
    with pytest.raises(BadInputError, match="the column that was ingested"):
        client.export_to_ms(done(client, client.predict(copy, sky())), path)
    np.testing.assert_array_equal(column(path, "MODEL_DATA"), before)
    new = path.with_name("new.ms")
    client.export_corrected(done(client, client.solve(copy, sky())), path, copy_to=new)
    assert np.median(column(new, "WEIGHT_SPECTRUM")) == pytest.approx(100, rel=1e-3)


def test_a_copy_that_cannot_name_its_file_is_not_exported(cluster, client, path):
    first = ingested(client, path)
    as_format_4_stored_it(cluster, copy := regrouped(client, first))
    client.delete_observation(client.observation(first))
    with pytest.raises(ConflictError, match="original has been deleted"):
        client.export_to_ms(done(client, client.predict(copy, sky())), path)
    halves = [path.with_name(f"{each}.ms") for each in range(2)]
    for half, channels in zip(halves, (slice(4), slice(4, 8)), strict=True):
        write_simulation(SIMULATION, half, channels=channels)
    mixed = regrouped(client, ingested(client, *halves))
    with pytest.raises(ConflictError, match="mixes the rows of 2 files"):
        client.export_to_ms(done(client, client.predict(mixed, sky())), halves)


@pytest.mark.parametrize("others", ["channels", "dumps"])
def test_a_mixed_copy_bars_only_the_sets_that_it_may_hold(client, tmp_path, others):
    paths = [tmp_path / f"{each}.ms" for each in range(3)]
    for first, each in zip((0, 2, 4), paths, strict=True):
        write_simulation(SIMULATION, each, **{others: slice(first, first + 2)})
    names = [ingested(client, paths[0]), regrouped(client, ingested(client, *paths[1:]))]
    run = done(client, client.invert(names, IMAGE, subtract=sky(factor=0)))
    client.export_corrected(run, paths[0], "REST", residual=True)
    np.testing.assert_array_equal(column(paths[0], "REST"), column(paths[0], "DATA"))
    with pytest.raises(ConflictError, match="mixes the rows of 2 files"):
        destinations(client, [ingested(client, paths[1]), names[1]], paths[1:2], "X", *[False] * 3)


def residual_image(client, run, path, **imaging):
    """Export a run's residuals, and image them with no model and no gains."""
    client.export_corrected(run, path, "REST", residual=True)
    return client.image(
        done(client, client.invert(ingested(client, path, column="REST"), IMAGE, **imaging))
    )


def bright_half():
    pixels = SIMULATION.model(*[slice(0, IMAGE.size)] * 2)
    return Model.from_array(np.where(pixels > pixels.max() / 2, pixels, 0), IMAGE.pixel)


def test_a_residual_lacks_both_what_was_subtracted_and_what_was_cleaned(client, path):
    cleaning = Cleaning(niter=100, nmiter=2)
    run = done(
        client,
        client.invert(ingested(client, path), IMAGE, subtract=bright_half(), cleaning=cleaning),
    )
    assert client.image(run, "model").max() > 0.05
    np.testing.assert_allclose(
        residual_image(client, run, path), client.image(run, "residual"), atol=1e-5
    )


@pytest.mark.parametrize("moved", ["model", "image"])
def test_a_subtracted_model_is_predicted_about_its_own_centre(client, path, moved):
    name, (east, north) = ingested(client, path), SIMULATION.pointing.direction
    elsewhere = Selection(centre=(east + 9.3 * IMAGE.pixel, north - 4 * IMAGE.pixel))
    of_model, of_image = (elsewhere, Selection())[:: 1 if moved == "model" else -1]
    model = done(
        client,
        client.invert(name, IMAGE, selection=of_model, cleaning=Cleaning(niter=30, nmiter=1)),
    )
    run = done(client, client.invert(name, IMAGE, selection=of_image, subtract=model))
    np.testing.assert_allclose(
        residual_image(client, run, path, selection=of_image), client.image(run), atol=1e-5
    )


@pytest.mark.parametrize(
    ("asked", "reason"),
    [({"fit_order": 0}, "without --fit-order"), ({"cleaning": Cleaning(niter=5)}, "each of its")],
)
def test_a_residual_that_no_one_model_gives_is_refused(client, path, asked, reason):
    name = ingested(client, path)
    run = done(client, client.invert(name, IMAGE, subtract=bright_half(), channels_out=2, **asked))
    with pytest.raises(BadInputError, match=reason):
        client.export_corrected(run, path, residual=True)


def test_a_cleaned_model_is_not_extrapolated_beyond_its_channels(client, path):
    selection = Selection(channels=(2, 7), line_channels="0:4")
    cleaning = Cleaning(niter=30, nmiter=1, spectral_terms=2)
    run = done(
        client, client.invert(ingested(client, path), IMAGE, selection=selection, cleaning=cleaning)
    )
    client.export_corrected(run, path, "REST", residual=True)
    blank = np.isnan(column(path, "REST"))
    assert np.flatnonzero(blank.any(axis=(0, 2))).tolist() == [0, 1, 7]
    assert blank[:, [0, 1, 7]].all()


def test_outliers_are_blanked_whatever_the_scale_of_the_model(client, tmp_path):
    errors = {"gain_phase": 30, "gain_amplitude": 0.1, "interference": 0.01}
    simulation, path = Simulation("standin", 1, **SIZES, **errors), tmp_path / "obs.ms"
    write_simulation(simulation, path)
    name, blanked = ingested(client, path), []
    for factor in (1, 2):
        solving = {"refinements": [Refinement()] * 3, "outliers": 3.6}
        run = client.solve(name, sky(simulation, factor), Calibration(mode="amplitude"), **solving)
        client.export_corrected(done(client, run), path)
        blanked.append(np.isnan(column(path, "CORRECTED_DATA")))
    assert blanked[0].mean() > 0.005
    assert (blanked[0] != blanked[1]).sum() < 0.05 * blanked[0].sum()


def test_a_set_that_was_ingested_with_an_h5parm_is_exported_with_it(client, path, monkeypatch):
    names, rng = np.array(SIMULATION.contents.antennas, "S"), np.random.default_rng(0)
    axes = {
        "time": [SIMULATION.contents.times[0]],
        "ant": names,
        "pol": np.array(["XX", "YY"], "S"),
    }
    found = {"amplitude": rng.uniform(0.5, 2, (1, 12, 2)), "phase": rng.normal(size=(1, 12, 2))}
    found["amplitude"][0, 7:9] *= 1e-4
    weights = np.ones((1, 12, 2))
    weights[0, 3, 1] = 0
    with h5py.File(h5parm := path.with_name("g.h5"), "w") as file:
        for kind, values in found.items():
            table = file.create_group(f"sol000/{kind}000")
            table.attrs["TITLE"] = np.bytes_(kind)
            table.update(axes, val=values, weight=weights)
            table["val"].attrs["AXES"] = np.bytes_(",".join(axes))
    gains = (found["amplitude"] * np.exp(1j * found["phase"]))[0]
    gains[8] *= 1e4  # so its data are far larger than its amplitudes say, as a dead antenna's are
    first, second = (column(path, f"ANTENNA{end}") for end in (1, 2))
    products = (gains[first, :, None] * gains[second, None].conj()).reshape(-1, 1, 4)
    true, before = column(path, "DATA"), column(path, "WEIGHT")
    with edit(path) as main:
        main.putcol("DATA", true * products)
    monkeypatch.chdir(path.parent)
    name = ingested(client, path, gains="g.h5:sol000")
    monkeypatch.chdir("/")
    run = done(client, client.invert(name, IMAGE, subtract=sky(factor=0)))
    client.export_corrected(run, path, residual=True, copy_to=(new := path.with_name("new.ms")))
    good = ~np.isin([first, second], [3, 8]).any(axis=0)
    assert column(new, "FLAG")[~good].all()
    np.testing.assert_allclose(column(new, "DATA")[good], true[good], atol=1e-5)
    scaled = before * np.abs(products[:, 0]) ** 2
    np.testing.assert_allclose(column(new, "WEIGHT")[good], scaled[good], rtol=1e-5)
    kept = path.with_name("kept.ms")  # whose weights are those that the run had
    client.export_corrected(run, path, residual=True, copy_to=kept, scale_weights=False)
    np.testing.assert_array_equal(column(kept, "WEIGHT"), column(new, "WEIGHT"))
    again = done(client, client.invert(ingested(client, kept), IMAGE))
    np.testing.assert_allclose(client.image(again), client.image(run), atol=2e-6)
    original = h5parm.read_bytes()
    for antennas in 5, slice(None):  # the second changes only the cross hands
        with h5py.File(h5parm, "r+") as file:
            file["sol000/phase000/val"][0, antennas, 0] += 1e-3
        with pytest.raises(BadInputError, match=r"by way of .*g\.h5"):
            client.export_corrected(run, path, residual=True)
        h5parm.write_bytes(original)
    assert client.export_corrected(run, path, residual=True)[path].ingest_scaled_weights
    h5parm.unlink()
    with pytest.raises(BadInputError, match=r"H5parm .*g\.h5.*put it back"):
        client.export_corrected(run, path, residual=True)


def test_no_command_replaces_the_h5parm_that_its_export_has_yet_to_read(
    cluster, client, path, monkeypatch
):
    monkeypatch.chdir(path.parent)
    monkeypatch.setenv("SKYFACET_HOME", str(cluster.home))
    first = done(client, client.solve(ingested(client, path), sky(), Calibration()))
    app(f"export {first} --gains sky-gains.h5".split(), standalone_mode=False)
    name = ingested(client, path, gains="sky-gains.h5")
    second = done(client, client.solve(name, sky(), Calibration()))
    for line in f"selfcal {name} -o sky.fits", f"export {second} --gains sky-gains.h5":
        with pytest.raises(BadInputError, match="with which these data were ingested"):
            app(f"{line} --to-ms obs.ms".split(), standalone_mode=False)


def test_nor_does_a_command_without_to_ms(cluster, client, path, monkeypatch):
    monkeypatch.chdir(path.parent)
    monkeypatch.setenv("SKYFACET_HOME", str(cluster.home))
    first = done(client, client.solve(ingested(client, path), sky(), Calibration()))
    client.export_gains(first, h5parm := path.with_name("sky-gains.h5"))
    original, name = h5parm.read_bytes(), ingested(client, path, gains=f"{h5parm}:sol000")
    second = done(client, client.solve(name, sky(), Calibration(), residual=True))
    path.with_name("link.h5").symlink_to(h5parm)
    count = len(client.runs())
    for line in (
        f"export {second} --gains sky-gains.h5",
        f"export {second} --gains link.h5",
        f"selfcal {name} -o sky.fits",
        f"solve {name} --model {second} -o sky-gains.h5",
    ):
        with pytest.raises(BadInputError, match="with which these data were ingested"):
            app(line.split(), standalone_mode=False)
    with pytest.raises(BadInputError, match="with which these data were ingested"):
        client.export_gains(second, h5parm)
    app(f"export {second} -o sky.fits".split(), standalone_mode=False)  # which has no gains beside
    assert h5parm.read_bytes() == original and len(client.runs()) == count
    client.export_gains(first, h5parm)  # as a script does that is run again from its start


def test_nor_is_that_h5parm_moved_away_as_a_file_of_an_earlier_run(
    cluster, client, path, monkeypatch
):
    monkeypatch.chdir(path.parent)
    monkeypatch.setenv("SKYFACET_HOME", str(cluster.home))
    first = done(client, client.solve(ingested(client, path), sky(), Calibration(), residual=True))
    app(f"export {first} --gains sky-gains.h5".split(), standalone_mode=False)
    name = ingested(client, path, gains="sky-gains.h5")
    second = done(client, client.invert(name, IMAGE, psf=True))
    for line in (
        f"invert {name} --size 32 --scale {IMAGE.pixel}rad",
        f"export {second}",
        f"mosaic {second} --primary-beam none",
    ):
        for each in f"export {first}", line:
            app(f"{each} -o sky.fits".split(), standalone_mode=False)
        assert path.with_name("sky-gains.h5").exists(), line


def test_sets_with_the_same_rows_are_told_apart_by_their_samples(client, path):
    other = shutil.copytree(path, path.with_name("other.ms"))
    with edit(other) as main:
        main.putcol("DATA", 3 * main.getcol("DATA"))
    names, both = [ingested(client, each) for each in (path, other)], Selection(independent=True)
    run = done(client, client.invert(names, IMAGE, selection=both, subtract=sky(factor=0)))
    client.export_corrected(run, [path, other], residual=True)
    for each in path, other:
        np.testing.assert_array_equal(column(each, "CORRECTED_DATA"), column(each, "DATA"))


def test_a_set_that_was_ingested_with_two_h5parms_is_not_written_by_one(client, path):
    names, plain = [], ingested(client, path)
    for number, channels in enumerate([(0, 4), (4, 8)]):
        half, h5parm = Selection(channels=channels), path.with_name(f"{number}.h5")
        client.export_gains(done(client, client.solve(plain, sky(), selection=half)), h5parm)
        names.append(ingested(client, path, gains=h5parm, wanted=half))
    run = client.invert(names, IMAGE, selection=Selection(independent=True), subtract=sky())
    flags = column(path, "FLAG")
    for complaint in "different H5parms", "put it back":
        with pytest.raises(BadInputError, match=complaint):
            client.export_corrected(done(client, run), path, residual=True, write_flags=True)
        h5parm.unlink(missing_ok=True)
    np.testing.assert_array_equal(column(path, "FLAG"), flags)


def test_namesakes_with_their_own_h5parms_are_told_apart(client, path):
    other, names = shutil.copytree(path, path.parent / "other" / path.name), []
    with edit(other) as main:
        main.putcol("DATA", 3 * main.getcol("DATA"))
    solved = done(client, client.solve(ingested(client, path), sky()))
    for each in path, other:
        client.export_gains(solved, each.with_name("g.h5"))
        names.append(ingested(client, each, gains=each.with_name("g.h5")))
    rest = done(client, client.solve(names[0], sky()))
    run = client.invert(names, IMAGE, selection=Selection(independent=True), gains=rest)
    client.export_corrected(done(client, run), [path, other])
    corrected = column(path, "CORRECTED_DATA")
    assert np.isfinite(corrected).mean() > 0.9
    np.testing.assert_allclose(column(other, "CORRECTED_DATA"), 3 * corrected, atol=1e-4)


def test_what_format_5_ingested_in_the_nearest_direction_is_exported_so(client, path):
    names, centre = np.array(SIMULATION.contents.antennas, "S"), SIMULATION.pointing.direction
    with h5py.File(h5parm := path.with_name("g.h5"), "w") as file:
        places = [("far", (1, 1)), ("near", centre)]
        file["sol000/source"] = sources = np.array(places, [("name", "S9"), ("dir", "f4", 2)])
        table = file.create_group("sol000/amplitude000")
        table.attrs["TITLE"] = np.bytes_("amplitude")
        table.update(ant=names, dir=sources["name"], val=[[3, 2]] * 12, weight=np.ones((12, 2)))
        table["val"].attrs["AXES"] = np.bytes_("ant,dir")
    [file] = open_files([path], gains=f"{h5parm}:near", scale_weights=False)
    file._archive.gains = str(h5parm)  # as it was recorded then
    name = client.ingest(file, new_name()).name
    run = done(client, client.invert(name, IMAGE, subtract=sky(factor=0)))
    client.export_corrected(run, path, residual=True)
    np.testing.assert_allclose(column(path, "CORRECTED_DATA"), column(path, "DATA") / 4)


def test_a_polarised_list_is_predicted_only_if_stokes_i_is_asked_for(
    cluster, client, path, monkeypatch
):
    place = "{!r}rad, {!r}rad".format(*SIMULATION.pointing.direction)
    monkeypatch.chdir(path.parent)
    name, line = ingested(client, path), "predict obs.ms --model cal.txt --to-ms obs.ms"
    for fluxes in "1, 0, 0", "0, 1, 0", "0, 0, 1":
        Path("cal.txt").write_text(f"Format = Name, Ra, Dec, I, Q, U, V\nc, {place}, 15, {fluxes}")
        with pytest.raises(BadInputError, match=r"c has Q, U or V.*--stokes I"):
            client.predict(name, SourceList.from_text("cal.txt"))
    monkeypatch.setenv("SKYFACET_HOME", str(cluster.home))
    count = len(client.observations())
    with pytest.raises(BadInputError, match="--stokes I"):
        app(line.split(), standalone_mode=False)
    assert len(client.observations()) == count
    app(f"{line} --stokes I".split(), standalone_mode=False)
    np.testing.assert_allclose(column(path, "MODEL_DATA")[0, 0], [15, 0, 0, 15], atol=1e-5)


def test_a_residual_lacks_only_the_continuum_of_a_run_that_has_one(cluster, client, path):
    name = ingested(client, path)
    run = done(
        client, client.invert(name, IMAGE, cleaning=Cleaning(niter=100, nmiter=2, mgain=0.5))
    )
    record = decode(Run, cluster.catalog.get(f"runs/{run}").value)
    first = next(each.name for each in client.status(run).steps if each.kind == "model")
    agenda = replace(record.agenda, aliases=record.agenda.aliases | {"continuum": first})
    cluster.catalog.commit({}, {f"runs/{run}": encode(replace(record, agenda=agenda))})
    wanted = client.image(done(client, client.invert(name, IMAGE, subtract=run)))
    assert np.abs(wanted - client.image(run, "residual")).max() > 0.05
    np.testing.assert_allclose(residual_image(client, run, path), wanted, atol=1e-5)


def test_a_set_in_tai_gets_the_gains_of_its_own_times(client, tmp_path):
    simulation, path = Simulation("standin", 1, **SIZES, gain_phase=40), tmp_path / "obs.ms"
    write_simulation(simulation, path)
    with edit(path) as main:  # in dumps of 8 s, which end 37 s after they would in UTC
        dumps = np.unique(main.getcol("TIME"), return_inverse=True)[1]
        main.putcol("TIME", 5.2e9 + 8.0 * dumps)
        main.putcol("INTERVAL", np.full(len(dumps), 8.0))
        main.putcolkeyword("TIME", "MEASINFO", {"type": "epoch", "Ref": "TAI"})
    name = ingested(client, path)
    assert client.contents(name).times == (5.2e9 - 37, 5.2e9 + 3)
    run = done(client, client.solve(name, sky(simulation), Calibration(seconds=8)))
    client.export_corrected(run, path)
    client.export_gains(run, h5parm := tmp_path / "g.h5")
    with h5py.File(h5parm) as file:  # which other programs compare with TIME itself
        np.testing.assert_allclose(file["sol000/phase000/time"][()] - 5.2e9, 8 * np.arange(6))
    wanted = client.image(done(client, client.invert(name, IMAGE, gains=run)))
    for choice in ({"column": "CORRECTED_DATA"}, {"gains": h5parm}):
        found = client.image(done(client, client.invert(ingested(client, path, **choice), IMAGE)))
        np.testing.assert_allclose(found, wanted, atol=1e-5)


def test_gains_on_a_files_own_clock_are_not_applied_to_its_times_in_utc(client, tmp_path):
    simulation, path = Simulation("standin", 1, **SIZES, gain_phase=40), tmp_path / "obs.ms"
    write_simulation(simulation, path)
    with edit(path) as main:
        dumps = np.unique(main.getcol("TIME"), return_inverse=True)[1]
        main.putcol("TIME", 5.2e9 + 37.0 * dumps)
        main.putcol("INTERVAL", np.full(len(dumps), 37.0))
    earlier = ingested(client, path)  # as format 4 read it, whatever its scale
    with edit(path) as main:
        main.putcolkeyword("TIME", "MEASINFO", {"type": "epoch", "Ref": "TAI"})
    names, middle = [earlier, ingested(client, path)], Selection(dumps=(1, 5))
    runs = [done(client, client.solve(e, sky(simulation), Calibration(seconds=37))) for e in names]
    for name, run in zip(names, runs[::-1], strict=True):
        with pytest.raises(BadInputError, match="converted to UTC"):
            client.invert(name, IMAGE, gains=run, selection=middle)
    client.export_gains(runs[0], h5parm := tmp_path / "g.h5")
    found = client.image(done(client, client.invert(ingested(client, path, gains=h5parm), IMAGE)))
    wanted = client.image(done(client, client.invert(earlier, IMAGE, gains=runs[0])))
    np.testing.assert_allclose(found, wanted, atol=1e-5)


def test_a_model_need_only_reach_the_channels_that_its_run_selected(client, path):
    low, high = SIMULATION.contents.windows[0].frequencies[:2]
    pixels = np.array([SIMULATION.model(*[slice(0, IMAGE.size)] * 2)] * 2)
    model = Model.from_array(pixels, IMAGE.pixel, low)
    model = replace(model, terms=replace(model.terms, planes=ModelPlanes((low, high), high - low)))
    selection, name = Selection(channels=(0, 2)), ingested(client, path)
    run = done(client, client.invert(name, IMAGE, selection=selection, subtract=model))
    np.testing.assert_allclose(residual_image(client, run, path), client.image(run), atol=1e-5)


def test_a_refusal_of_the_second_set_leaves_the_first_as_it_was(client, tmp_path):
    simulation = Simulation("standin", 1, **SIZES | {"channels": 300})  # so that it has many chunks
    halves = [tmp_path / f"{each}.ms" for each in range(2)]
    for half, dumps in zip(halves, (slice(3), slice(3, 6)), strict=True):
        write_simulation(simulation, half, dumps=dumps)
    run = done(client, client.solve(name := ingested(client, *halves), sky(simulation)))
    [*_, second] = destinations(client, [name], halves, "REST", True, False, None).values()
    tried, last = second[0].correction.ingested.sampling, client.chunk(name, second[0].chunks[0])
    row, channel = np.argwhere(np.broadcast_to(last.weights, last.sampling.shape))[0]
    assert last.sampling.rows[row] not in tried.rows  # by which the set is first checked
    with edit(halves[1]) as main:
        cell = main.getcell("DATA", number := int(last.sampling.rows[row]))
        cell[last.sampling.first_channel + channel] += 1
        main.putcell("DATA", number, cell)
    with pytest.raises(BadInputError, match=r"1\.ms does not hold"):
        client.export_corrected(run, halves, "REST")
    with edit(halves[0]) as main:
        assert "REST" not in main.colnames()


@pytest.mark.parametrize("refined", [True, False])
def test_an_h5parm_is_the_same_once_its_observation_is_deleted(client, tmp_path, refined):
    simulation = Simulation("standin", 1, **SIZES | {"channels": 40}, gain_phase=20, delay=1)
    write_simulation(simulation, path := tmp_path / "obs.ms")
    name, selection = ingested(client, path), Selection(channels=(3, 38), dumps=(2, 5))
    solving = {"selection": selection, "refinements": [Refinement()] * refined}
    run = done(client, client.solve(name, sky(simulation), **solving))

    def tables():
        with h5py.File(client.export_gains(run, tmp_path / "g.h5")[0]) as file:
            return {name: each[()] for name, each in file["sol000/phase000"].items()}

    def as_of_format_4(*arguments):
        info = Client.gains_info(client, *arguments)
        solving = replace(info.solving, channels=(), unsolved_dumps=())
        return info.model_copy(update={"solving": solving})

    with mock.patch.object(client, "gains_info", as_of_format_4):
        before = tables()
        client.delete_observation(client.observation(name))
        with pytest.raises(NotFoundError, match="needs the channels of the deleted"):
            tables()
    np.testing.assert_equal(tables(), before)


def test_a_copy_is_made_of_a_set_that_the_caller_has_open_to_write(client, path):
    run = done(client, client.solve(ingested(client, path), sky()))
    client.export_corrected(run, path, copy_to=(before := path.with_name("before.ms")))
    with edit(path) as main:
        main.putcol("FLAG", main.getcol("FLAG"))
        client.export_corrected(run, path, copy_to=(during := path.with_name("during.ms")))
    np.testing.assert_array_equal(column(during, "DATA"), column(before, "DATA"))
