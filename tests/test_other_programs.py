"""Gains, corrected data and models, exchanged with DP3 and WSClean in both directions."""

import json
import shutil
import subprocess
from dataclasses import replace

import numpy as np
import pytest
from astropy.io import fits
from losoto.h5parm import h5parm

from skyfacet import reference
from skyfacet.client import Calibration, Client, Refinement, Selection
from skyfacet.client.models import Model
from skyfacet.data.directions import direction_at
from skyfacet.data.sky import SPEED_OF_LIGHT, STOKES
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.formats.source_lists import read_source_list
from skyfacet.formats.sources import write_components
from skyfacet.science.calibration import SkyCircle
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.measurement_sets import all_chunks, edit
from tests.support.wsclean import WSCLEAN_ERROR, column, dp3, wsclean

SIZE = 128
ARRAY = {"antennas": 16, "dumps": 7, "channels": 8, "size": SIZE, "flagged": 0.1, "noise": 0.1}
SIMULATION = Simulation("demo", 5, **ARRAY, gain_phase=20, gain_amplitude=0.1, bandpass_phase=10)
PIXEL = SIMULATION.image.pixel
IMAGE = f"--size {SIZE} --scale {PIXEL!r}rad"
LIST_ERROR = 1e-4
"""WSClean rounds a list's positions to a millisecond of time, which moves its visibilities."""
APPLY = ["steps=[apply]", "apply.type=applycal"]
BOTH = ["apply.steps=[a,p]", "apply.a.correction=amplitude000", "apply.p.correction=phase000"]


@pytest.fixture(scope="module")
def shell(tmp_path_factory):
    """A shell whose cluster has ingested `sky.ms`, all four of whose correlations differ."""
    folder = tmp_path_factory.mktemp("programs")
    write_simulation(SIMULATION, folder / "sky.ms")
    with edit(folder / "sky.ms") as main:
        data = main.getcol("DATA")
        main.putcol("DATA", data + data[..., :1] * np.complex64([0.1, 0.2j, -0.3, -0.1]))
    with local_cluster(folder / "home", nodes=1):
        shell = Shell(folder / "home", folder)
        shell.run("ingest sky.ms --name sky")
        yield shell


def last_run(shell):
    return json.loads(shell.run("runs --json"))[-1]["id"]


def copy(shell, name):
    return shutil.copytree(shell.folder / "sky.ms", shell.folder / name)


def wscleans_error(shell, arguments, ours):
    wsclean(shell.folder, SIZE, PIXEL, f"-weight natural {arguments}")
    here, there = (fits.getdata(shell.folder / name) for name in (ours, "theirs-dirty.fits"))
    return reference.error(here, there)


@pytest.fixture(scope="module")
def solved(shell):
    """A run whose intervals are uneven in time and in frequency, and some of whose gains fail."""
    shell.run(f"invert sky {IMAGE} --niter 3000 --nmiter 3 --spectral-terms 1 -o first.fits")
    times = np.unique(column(shell.folder / "sky.ms", "TIME"))
    intervals = f"--seconds {5.5 * (times[1] - times[0])} --bands 3"
    with edit(copy(shell, "failing.ms")) as main:  # antenna 3 keeps too few baselines at the end
        first, flags = main.getcol("ANTENNA1"), main.getcol("FLAG")
        flags[(first == 3) & (main.getcol("TIME") == times[-1])] = True
        main.putcol("FLAG", flags)
    shell.run("ingest failing.ms --name failing")
    shell.run(f"solve failing --model first-model.fits --mode amplitude {intervals}")
    return last_run(shell)


def test_dp3_applies_our_h5parm_as_we_do(shell, solved):
    ms = shutil.copytree(shell.folder / "failing.ms", shell.folder / "applied.ms")
    shell.run(f"export {solved} --gains ours.h5 --to-ms applied.ms --write-flags")
    shell.run(f"export {solved} --to-ms failing.ms --copy-to new.ms")
    table = ["apply.parmdb=ours.h5", "apply.updateweights=true"]
    dp3(shell.folder, "msin=failing.ms", "msout=dp3.ms", *APPLY, *table, *BOTH)
    theirs, flags = shell.folder / "dp3.ms", column(ms, "FLAG")
    np.testing.assert_array_equal(flags, column(theirs, "FLAG"))
    assert (flags & ~column(shell.folder / "failing.ms", "FLAG")).any()
    for here, there in (("CORRECTED_DATA", "DATA"), ("FLAG", "FLAG")):
        wanted = np.nan_to_num(column(ms, here))  # a new set has 0 under its flags
        np.testing.assert_array_equal(wanted, column(shell.folder / "new.ms", there))
    for name in ("DATA", "WEIGHT_SPECTRUM"):
        both = (column(each, name)[~flags] for each in (shell.folder / "new.ms", theirs))
        assert reference.error(*both) < 1e-6
    assert reference.error(column(ms, "CORRECTED_DATA"), column(ms, "DATA")) > 0.1

    shell.run(f"invert failing {IMAGE} --gains {solved} -o by-run.fits")
    shell.run("ingest failing.ms --name unscaled --gains ours.h5 --no-scale-weights")
    shell.run(f"invert unscaled {IMAGE} -o unscaled.fits")
    shell.run(f"invert failing.ms {IMAGE} --gains ours.h5 -o by-file.fits")
    shell.run(f"invert dp3.ms {IMAGE} -o by-dp3.fits")
    for pair in ("unscaled.fits", "by-run.fits"), ("by-file.fits", "by-dp3.fits"):
        assert reference.error(*(fits.getdata(shell.folder / name) for name in pair)) < 1e-6
    said = fits.getval(shell.folder / "by-file.fits", "H5PARM1")
    assert said == "ours.h5:sol000,amplitude000,phase000,POINTING"
    shell.run(f"invert failing {IMAGE} --gains ours.h5 -o uploaded.fits")
    pair = (fits.getdata(shell.folder / name) for name in ("uploaded.fits", "by-run.fits"))
    assert reference.error(*pair) < 1e-6


@pytest.mark.parametrize("is_deleted", [False, True])
def test_our_h5parm_flags_the_dumps_that_were_not_solved_on(shell, solved, is_deleted):
    name = f"part{is_deleted}".lower()
    times = column(ms := copy(shell, f"{name}.ms"), "TIME")
    shell.run(f"ingest {ms} --name {name}")
    shell.run(f"solve {name} --model first-model.fits --interval 2 5 --seconds 1e5s")
    run = last_run(shell)
    shell.run(f"export {run} --to-ms {ms} --write-flags")
    if is_deleted:
        with Client(home=shell.folder / "home") as client:
            client.delete_observation(client.observation(name))
    shell.run(f"export {run} --gains {name}.h5")
    dp3(
        shell.folder,
        "msin=sky.ms",
        f"msout={name}-dp3.ms",
        *APPLY,
        f"apply.parmdb={name}.h5",
        *BOTH,
    )
    flags = column(shell.folder / f"{name}-dp3.ms", "FLAG")
    np.testing.assert_array_equal(flags, column(ms, "FLAG"))
    np.testing.assert_array_equal(np.unique(times[~flags.all(axis=(1, 2))]), np.unique(times)[2:5])


def test_wscleans_image_of_our_corrected_data_is_our_own(shell, solved):
    shutil.copytree(shell.folder / "failing.ms", shell.folder / "corrected.ms")
    shell.run(f"export {solved} --to-ms corrected.ms --copy-to scaled.ms")
    shell.run(f"invert scaled.ms {IMAGE} -o scaled.fits")
    assert wscleans_error(shell, "scaled.ms", "scaled.fits") < WSCLEAN_ERROR

    # A run that applies gains leaves the weights as they were, and so does an export in place.
    said = shell.run(f"export {solved} --to-ms corrected.ms")
    ms = shell.folder / "corrected.ms"
    blanked = np.isnan(column(ms, "CORRECTED_DATA")) & ~column(ms, "FLAG")
    assert blanked.any() and f"\n{blanked.sum():,} of " in said
    settings = "msin=corrected.ms", "msin.datacolumn=CORRECTED_DATA", "msout=by-dp3.ms", "steps=[]"
    dp3(shell.folder, *settings)
    assert column(shell.folder / "by-dp3.ms", "FLAG")[blanked].all()
    shell.run(f"invert failing {IMAGE} --gains {solved} -o plain.fits")
    assert wscleans_error(shell, "corrected.ms", "plain.fits") < WSCLEAN_ERROR


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ("--copy-to never.ms", "add --to-ms"),
        ("--to-ms failing.ms --copy-to sky.ms", "already exists"),
        ("--to-ms failing.ms --copy-to never.ms --write-flags", "leave out --write-flags"),
        ("--to-ms failing.ms --to-ms sky.ms --copy-to never.ms", "each by itself"),
        ("--to-ms failing.ms --scale-weights", "add --copy-to"),
    ],
)
def test_choices_of_an_export_that_do_not_go_together_are_refused(shell, solved, options, advice):
    assert advice in shell.refusal(f"export {solved} {options}")
    assert not list(shell.folder.glob("never*"))


def test_an_export_checks_the_whole_set_and_spares_the_ingested_column(shell, solved):
    with edit(ms := shutil.copytree(shell.folder / "failing.ms", shell.folder / "own.ms")) as main:
        main.renamecol("DATA", "CALIBRATED")
    shell.run("predict own.ms --column CALIBRATED --model first-model.fits")
    export = f"export {last_run(shell)} --to-ms own.ms"
    assert "would be lost" in shell.refusal(f"{export} --to-column CALIBRATED")
    assert "--column" in shell.refusal(f"{export} --column CALIBRATED")
    assert "MODEL_DATA" in shell.run(export)
    for row in np.flatnonzero(~column(ms, "FLAG")[:, 0].any(axis=1))[[3, -3]]:
        changed = shutil.copytree(shell.folder / "failing.ms", shell.folder / f"changed{row}.ms")
        with edit(changed) as main:
            main.putcell("DATA", row, 2 * main.getcell("DATA", row))
        assert "does not hold" in shell.refusal(f"export {solved} --to-ms {changed.name}")


@pytest.mark.parametrize("options", ["--outliers 0", ""])
def test_wscleans_image_of_our_residual_data_is_our_residual(shell, options):
    name = "unrejected" if options else "self"
    copy(shell, ms := f"{name}-left.ms")
    shell.run(f"selfcal {ms} {IMAGE} -o {name}.fits --to-ms {ms} {options}")
    run = last_run(shell)
    shell.run(f"export {run} --to-ms {ms} --residual --to-column LEFT --no-scale-weights")
    assert last_run(shell) == run  # the predict has been deleted
    peak, left = (fits.getdata(shell.folder / f"{name}{end}.fits") for end in ("", "-residual"))
    assert np.abs(left).max() < 0.02 * peak.max()
    assert residual_error(shell.folder, ms, left[0, 0]) < WSCLEAN_ERROR * peak.max()


def self_calibrate_noise(shell, share: float) -> tuple[np.ndarray, np.ndarray]:
    """Run on noise with interference in a share of it. Return where that is, and the new flags."""
    write_simulation(SIMULATION, ms := shell.folder / "blank.ms")
    random = np.random.default_rng(0)
    with edit(ms) as main:
        shape = main.getcol("DATA").shape
        hit = (random.random(shape[:2]) < share)[..., None] & ~main.getcol("FLAG")
        main.putcol("DATA", random.normal(size=(*shape, 2)) @ [1, 1j] + 100 * hit)
    flags = column(ms, "FLAG")
    shell.run(f"selfcal blank.ms {IMAGE} -o blank.fits --to-ms blank.ms --write-flags")
    assert not (shell.folder / "blank-gains.h5").exists()
    assert not fits.getdata(shell.folder / "blank-model.fits").any()
    changed = column(ms, "FLAG") != flags
    np.testing.assert_array_equal(*(column(ms, e)[~changed] for e in ("CORRECTED_DATA", "DATA")))
    shell.run(f"export {last_run(shell)} --to-ms blank.ms --residual --to-column LEFT")
    left = fits.getdata(shell.folder / "blank-residual.fits")[0, 0]
    assert residual_error(shell.folder, "blank.ms", left) < WSCLEAN_ERROR * left.max()
    shutil.rmtree(ms)
    return hit[..., [0, 3]], changed[..., [0, 3]]


def test_a_run_that_keeps_no_gains_flags_nothing_in_clean_data(shell):
    assert not self_calibrate_noise(shell, 0)[1].any()


def test_interference_is_flagged_although_the_run_found_nothing_to_clean(shell):
    hit, flagged = self_calibrate_noise(shell, 0.003)
    assert flagged[hit].mean() > 0.95


def test_a_line_stays_in_the_image_and_the_set_while_interference_beside_it_is_flagged(shell):
    write_simulation(SIMULATION, ms := shell.folder / "line.ms")
    random = np.random.default_rng(0)
    with edit(ms) as main:
        shape, flags = main.getcol("DATA").shape, main.getcol("FLAG")
        hit = (random.random(shape[:2]) < 0.01)[..., None] & ~flags
        bursts = 1000 * hit * np.exp(2j * np.pi * random.random((*shape[:2], 1)))
        line = 16 * (np.arange(shape[1]) == 3)[:, None]  # at the phase centre, with a mean of 2 Jy
        main.putcol("DATA", random.normal(size=(*shape, 2)) @ [1, 1j] + bursts + line)
    shell.run(f"selfcal line.ms {IMAGE} -o line.fits --to-ms line.ms --write-flags")
    image = fits.getdata(shell.folder / "line.fits")[0, 0]
    assert image[SIZE // 2, SIZE // 2] == pytest.approx(2, rel=0.15) and image.std() < 0.2
    flagged, hit = (each[..., [0, 3]] for each in (column(ms, "FLAG") != flags, hit))
    assert flagged[hit].mean() > 0.95 and flagged[:, 3][~hit[:, 3]].mean() < 0.02
    shutil.rmtree(ms)


def residual_error(folder, ms, ours):
    """The greatest difference from WSClean's image of the column LEFT, in Jy/beam.

    We keep an outlier's weight in the sum that an image is divided by, and WSClean does not.
    """
    wsclean(folder, SIZE, PIXEL, f"-weight natural -data-column LEFT {ms}")
    theirs = fits.getdata(folder / "theirs-dirty.fits")[0, 0].astype(float)
    kept = np.vdot(ours, theirs) / np.vdot(theirs, theirs)
    assert 0.97 < kept < 1.0001
    return np.abs(ours - kept * theirs).max()


def test_outliers_are_flagged_and_so_are_channels_that_were_not_solved_for(shell):
    simulation = Simulation("demo", 5, **ARRAY | {"channels": 40}, gain_phase=20)
    write_simulation(simulation, ms := shell.folder / "noisy.ms")
    with edit(ms) as main:
        data, flags = main.getcol("DATA"), main.getcol("FLAG")
        hit = np.random.default_rng(0).random(data.shape[:2]) < 0.003
        main.putcol("DATA", data + 30 * hit[..., None])
    model = Model.from_array(simulation.model(slice(0, SIZE), slice(0, SIZE)), PIXEL)
    with Client(home=shell.folder / "home") as client:
        client.ingest(ms, "noisy")
        choices = {"selection": Selection(channels=(0, 36)), "refinements": [Refinement()] * 4}
        run = client.solve("noisy", model, residual=True, outliers=3.6, **choices).id
        client.wait(run)
    shell.run(f"export {run} --to-ms noisy.ms")
    added = np.isnan(column(ms, "CORRECTED_DATA")) & ~flags
    assert (added | flags)[hit].all() and (added | flags)[:, 36:].all()
    assert added[:, :36][~hit[:, :36]].mean() < 0.002
    shell.run(f"export {run} --to-ms noisy.ms --residual --to-column LEFT --write-flags")
    assert np.abs(column(ms, "LEFT")[~column(ms, "FLAG")]).max() < 1
    shell.run(f"export {run} --to-ms noisy.ms --no-flag-outliers")
    assert not (np.isnan(column(ms, "CORRECTED_DATA")) & ~flags)[:, :36].any()


def add_source(ms, simulation, l, m, radians):
    """Add a point of 5 Jy, which sees the antennas' gains and has random phases of its own."""
    gains = simulation.gains()
    gains = gains * np.exp(1j * np.random.default_rng(0).normal(0, radians, gains[:, :1].shape))
    with edit(ms) as main:
        dumps = np.unique(main.getcol("TIME"), return_inverse=True)[1]
        first, second = (gains[dumps, :, main.getcol(f"ANTENNA{end}")] for end in (1, 2))
        paths = main.getcol("UVW") @ [l, m, np.sqrt(1 - l * l - m * m) - 1] / SPEED_OF_LIGHT
        added = (
            5 * first * second.conj() * np.exp(2j * np.pi * np.outer(paths, simulation.frequencies))
        )
        main.putcol("DATA", main.getcol("DATA") + added[..., None] * [1, 0, 0, 1])


def test_a_chain_of_gains_with_directions_reaches_dp3_and_wsclean(shell):
    """The set's phase centre is away from the field, so the directions are not about its own."""
    folder, array = shell.folder, {"antennas": 24, "dumps": 4, "channels": 16, "size": SIZE}
    errors = {"gain_phase": 20, "gain_amplitude": 0.1, "delay": 0.3, "ripple": 0.03}
    simulation = Simulation("standin", 1, **array, **errors, field=4, extended=0, noise=0.01)
    centre, image = simulation.pointing.direction, simulation.image
    write_simulation(simulation, folder / "field.ms")
    pixels, places = simulation.model(slice(0, SIZE), slice(0, SIZE)), [(25, -30), (-90, 10)]
    pixels[SIZE // 2 - 30, SIZE // 2 - 25] += 5
    for (l, m), phases in zip(image.pixel * np.array(places), (0.3, 0.1), strict=True):
        add_source(folder / "field.ms", simulation, l, m, phases)
    regions = [SkyCircle(f"s{l}", l * image.pixel, m * image.pixel, image.pixel) for l, m in places]

    def shift(source, target, direction):
        place = "shift.phasecenter=[{!r}rad,{!r}rad]".format(*direction)
        files = [*source, f"msout={target}", "msout.overwrite=true"]
        dp3(folder, *files, "steps=[shift]", "shift.type=phaseshift", place)

    shift(["msin=field.ms"], "away.ms", (centre[0] + 0.05, centre[1] - 0.02))
    ms = shutil.copytree(folder / "away.ms", folder / "chain.ms")
    with Client(home=folder / "home") as client:
        client.ingest(ms, "chain")
        model = Model.from_array(pixels, image.pixel)
        steps, selection = [Refinement(regions=tuple(regions))] * 5, Selection(centre=centre)
        solving = Calibration("amplitude")
        run = client.solve("chain", model, solving, selection=selection, refinements=steps).id
        client.wait(run)
        ours = client.invert("chain", image, selection=selection, gains=run).id
        client.wait(ours)
        ours, table = client.image(ours), client.gain_table(run)
    assert {each.inside for each in table.directions} == {True, False}

    shell.run(f"export {run} --to-ms chain.ms --no-scale-weights")
    shift(["msin=chain.ms", "msin.datacolumn=CORRECTED_DATA"], "back.ms", centre)
    wsclean(folder, SIZE, image.pixel, "-weight natural back.ms")
    assert reference.error(ours, fits.getdata(folder / "theirs-dirty.fits")[0, 0]) < WSCLEAN_ERROR

    peeled = column(ms, "CORRECTED_DATA")
    shell.run(f"export {run} --gains chain.h5 --to-ms chain.ms --no-peel")
    settings = [*APPLY, "apply.parmdb=chain.h5", *BOTH, "apply.direction=POINTING"]
    dp3(folder, "msin=away.ms", "msout=chain-dp3.ms", *settings)
    good, theirs = ~column(ms, "FLAG"), column(folder / "chain-dp3.ms", "DATA")
    assert reference.error(column(ms, "CORRECTED_DATA")[good], theirs[good]) < 1e-6
    assert reference.error(peeled[good], theirs[good]) > 1e-3

    # WSClean's facet around a source has the gains towards that source.
    source = table.directions[0]
    y, x = (round(SIZE / 2 + each / image.pixel) for each in (source.m, -source.l))
    facets = "-facet-regions chain.reg -apply-facet-solutions chain.h5 amplitude000,phase000"
    wsclean(folder, SIZE, image.pixel, f"-weight natural {facets} field.ms")
    for name, gains in (("towards", f"chain.h5:{source.name}"), ("overall", "chain.h5")):
        options = f"--size {SIZE} --scale {image.pixel!r}rad --gains {gains}"
        shell.run(f"invert field.ms {options} -o {name}.fits")
    here, there, other = (
        fits.getdata(folder / name)[0, 0, y, x]
        for name in ("towards.fits", "theirs-dirty.fits", "overall.fits")
    )
    # It multiplies by the conjugate gains and rescales, which is not quite dividing by them.
    assert abs(here - there) < 0.2 * abs(other - there)


def assert_we_apply_it_as_dp3_does(shell, gains, *steps, ms="sky.ms"):
    table, output = f"apply.parmdb={gains.partition(':')[0]}", "msout.overwrite=true"
    steps += ("apply.updateweights=true",)
    dp3(shell.folder, f"msin={ms}", "msout=by-dp3.ms", output, *APPLY, table, *steps)
    ours = open_chunked_file(shell.folder / ms, stokes="IQUV", gains=shell.folder / gains)
    theirs = open_chunked_file(shell.folder / "by-dp3.ms", stokes="IQUV")
    for stokes in STOKES:
        for here, there in zip(all_chunks(ours, stokes), all_chunks(theirs, stokes), strict=True):
            np.testing.assert_allclose(here.weights, there.weights, rtol=1e-6)
            scale = np.abs(column(shell.folder / "by-dp3.ms", "DATA")).max()
            assert np.abs(here.visibilities - there.visibilities).max() < 1e-6 * scale


def test_we_apply_dp3s_gains_for_each_feed_as_it_does(shell, solved):
    solving = ["caltype=diagonal", "sourcedb=first-sources.txt", "parmdb=theirs.h5"]
    settings = [f"solve.{each}" for each in ("type=gaincal", "solint=3", "nchan=4", *solving)]
    dp3(shell.folder, "msin=sky.ms", "msout=", "steps=[solve]", *settings)
    with edit(copy(shell, "unlike.ms")) as main:  # so that either hand may have the lesser weight
        weights = main.getcol("WEIGHT_SPECTRUM")
        main.putcol("WEIGHT_SPECTRUM", weights * np.random.default_rng(0).uniform(1, 1.2, 4))
    assert_we_apply_it_as_dp3_does(shell, "theirs.h5", *BOTH, ms="unlike.ms")


def test_we_predict_through_all_the_directions_that_dp3_solved_for_as_it_does(shell):
    ms, places = copy(shell, "patches.ms"), PIXEL * np.array([(40, 30), (-45, 20), (5, -50)])
    lines = ["FORMAT = Name, Type, Patch, Ra, Dec, I"]
    for n, (l, m) in enumerate(places):
        ra, dec = direction_at(l, m, SIMULATION.pointing.direction)
        lines += [
            f", , P{n}, {ra!r}rad, {dec!r}rad",
            f"s{n}, POINT, P{n}, {ra!r}rad, {dec!r}rad, 1",
        ]
    (shell.folder / "patches.txt").write_text("\n".join(lines) + "\n")
    solving = "type=ddecal", "mode=scalar", "sourcedb=patches.txt", "h5parm=dd.h5", "solint=3"
    dp3(
        shell.folder,
        f"msin={ms}",
        "msout=",
        "steps=[s]",
        *(f"s.{e}" for e in (*solving, "nchan=4")),
    )
    applying = [
        "parmdb=dd.h5",
        "correction=amplitude000",
        *(each.removeprefix("apply.") for each in BOTH),
    ]
    steps = "p.type=h5parmpredict", "p.sourcedb=patches.txt", *(f"p.applycal.{e}" for e in applying)
    dp3(shell.folder, f"msin={ms}", "msout=", "msout.datacolumn=BY_DP3", "steps=[p]", *steps)
    shell.run(f"predict sky --model patches.txt --gains dd.h5 --to-ms {ms}")
    assert reference.error(column(ms, "MODEL_DATA"), column(ms, "BY_DP3")) < 1e-6


@pytest.mark.parametrize("nudge", [-1, 0, 1])
def test_samples_midway_between_solutions_take_the_same_as_in_dp3(tmp_path, nudge):
    """The later solution is moved by the least that a number can be, or not at all."""
    simulation = Simulation("demo", 5, **ARRAY | {"antennas": 4, "dumps": 203, "channels": 4})
    write_simulation(simulation, ms := tmp_path / "even.ms")
    with edit(ms) as main:
        main.putcol("TIME", 5e9 + 8 * np.unique(main.getcol("TIME"), return_inverse=True)[1])
        main.putcol("INTERVAL", np.full(main.nrows(), 8.0))
    with edit(ms, "SPECTRAL_WINDOW") as windows:
        windows.putcell("CHAN_FREQ", 0, 1e9 + 8e6 * np.arange(4))
    axes = {}
    for name, first, step, count in (("time", 5e9, 4, 203), ("freq", 1e9, 4e6, 4)):
        axes[name] = first + step * np.arange(-1.0, 2 * count, 2)
        axes[name][1::2] += nudge * np.spacing(first)
    axes["ant"] = list(simulation.contents.antennas)
    values = np.random.default_rng(0).uniform(1, 2, [*map(len, axes.values())])
    file = h5parm(str(tmp_path / "even.h5"), readonly=False)
    file.makeSolset("sol000").makeSoltab(
        "amplitude", "amplitude000", list(axes), list(axes.values()), None, values, values > 0
    )
    file.close()
    shell = Shell(tmp_path, tmp_path)
    assert_we_apply_it_as_dp3_does(shell, "even.h5", "apply.correction=amplitude000", ms=ms.name)


@pytest.mark.parametrize("step", [7.996617, 1.00139, 10.0139])
@pytest.mark.parametrize("has_gap", [False, True])
def test_such_samples_take_dp3s_solution_although_times_wander_or_skip(tmp_path, step, has_gap):
    simulation = Simulation("demo", 5, **ARRAY | {"antennas": 4, "dumps": 403, "channels": 2})
    write_simulation(simulation, ms := tmp_path / "uneven.ms")
    rng, slots = np.random.default_rng(0), np.arange(403) + 7 * has_gap * (np.arange(403) > 50)
    times = 5e9 + step * slots + rng.choice([0, 1e-6, -1e-6, 1e-3], len(slots)) * (slots > 0)
    with edit(ms) as main:
        main.putcol("TIME", times[np.unique(main.getcol("TIME"), return_inverse=True)[1]])
        main.putcol("INTERVAL", np.full(main.nrows(), step))
    axes = {"time": 5e9 + step / 4 * np.arange(-1.0, 1650, 2), "freq": [1e9]}
    axes["ant"] = list(simulation.contents.antennas)
    values = rng.uniform(1, 2, [*map(len, axes.values())])
    file = h5parm(str(tmp_path / "g.h5"), readonly=False)
    file.makeSolset("sol000").makeSoltab(
        "amplitude", "amplitude000", list(axes), list(axes.values()), None, values, values > 0
    )
    file.close()
    applying = "apply.parmdb=g.h5", "apply.correction=amplitude000"
    dp3(tmp_path, f"msin={ms}", "msout=", "msout.datacolumn=BY_DP3", *APPLY, *applying)
    ours, theirs = open_chunked_file(ms, gains=tmp_path / "g.h5"), open_chunked_file(ms, "BY_DP3")
    for here, there in zip(all_chunks(ours), all_chunks(theirs), strict=True):
        scale = np.abs(there.visibilities).max()
        assert np.abs(here.visibilities - there.visibilities).max() < 1e-6 * scale


def test_we_apply_losotos_clocks_and_ionosphere_as_dp3_does(shell):
    names, rng = SIMULATION.contents.antennas, np.random.default_rng(0)
    file = h5parm(str(shell.folder / "delays.h5"), readonly=False)
    solutions, times = file.makeSolset("sol000"), np.array(SIMULATION.contents.dumps)
    solutions.obj.antenna.append([(name, (0, 0, 0)) for name in names])
    solutions.obj.source.append([("near", SIMULATION.pointing.direction), ("far", (1, 1))])
    axes = {"time": times, "ant": names[::-1], "dir": ["near", "far"]}
    for kind, scale in (("clock", 1e-9), ("tec", 0.1), ("phase", 1)):
        axes |= {"freq": [1e9, 2e9]} if kind == "phase" else {}  # to which the others may be fits
        values = scale * rng.normal(size=[len(each) for each in axes.values()])
        weights = rng.random(values.shape) > 0.1
        solutions.makeSoltab(
            kind, f"{kind}000", list(axes), list(axes.values()), None, values, weights
        )
    file.close()
    assert "name the tables" in shell.refusal("ingest sky.ms --name delayed --gains delays.h5")
    steps = ["apply.steps=[c,t]", "apply.c.correction=clock000", "apply.t.correction=tec000"]
    unnamed = "ingest sky.ms --name delayed --gains delays.h5:clock000,tec000"
    assert "2 directions, near, far" in shell.refusal(unnamed)
    for direction in "near", "far":
        gains = f"delays.h5:clock000,tec000,{direction}"
        assert_we_apply_it_as_dp3_does(shell, gains, *steps, f"apply.direction={direction}")


def dp3s_predict(shell, ms, sources):
    output = ["msout=by-dp3.ms", "msout.overwrite=true"]
    dp3(shell.folder, f"msin={ms}", *output, "steps=[predict]", f"predict.sourcedb={sources}")
    return column(shell.folder / "by-dp3.ms", "DATA")


@pytest.fixture(scope="module")
def cleaned(shell):
    """The visibilities of WSClean's model, which has a sub-band for each channel."""
    ms = copy(shell, "cleaned.ms")
    spectra = "-channels-out 8 -join-channels -fit-spectral-pol 3 -save-source-list"
    wsclean(shell.folder, SIZE, PIXEL, f"-weight natural -niter 300 -mgain 0.8 {spectra} {ms.name}")
    for path in shell.folder.glob("theirs-*"):
        path.rename(path.with_name(path.name.replace("theirs", "wide")))
    return column(ms, "MODEL_DATA")


@pytest.mark.parametrize("model", ["wide-sources.txt", "wide", "wide-*-model.fits", "cube.fits"])
def test_our_predict_of_wscleans_model_is_its_own(shell, cleaned, model):
    folder = shell.folder
    planes = [fits.getdata(path) for path in sorted(folder.glob("wide-0*-model.fits"))]
    header = fits.getheader(folder / "wide-0000-model.fits")
    fits.writeto(folder / "cube.fits", np.concatenate(planes, axis=1), header, overwrite=True)
    assert reference.error(planes[0], planes[-1]) > 0.01
    ms = (
        folder / "predicted.ms"
        if (folder / "predicted.ms").exists()
        else copy(shell, "predicted.ms")
    )
    shell.run(f"predict sky --model {model} --to-ms predicted.ms")
    ours = column(ms, "MODEL_DATA")
    if model.endswith(".txt"):
        assert reference.error(ours, dp3s_predict(shell, "sky.ms", model)) < 1e-6
    assert reference.error(ours, cleaned) < (LIST_ERROR if ".txt" in model else WSCLEAN_ERROR)


def test_subtracting_wscleans_source_list_leaves_its_residual(shell, cleaned):
    shell.run(f"invert sky {IMAGE} --subtract wide-sources.txt -o left.fits")
    names = "left.fits", "wide-MFS-residual.fits", "wide-MFS-dirty.fits"
    ours, theirs, dirty = (fits.getdata(shell.folder / name) for name in names)
    assert np.abs(ours - theirs).max() < LIST_ERROR * dirty.max()


def test_our_predict_of_a_bbs_list_is_dp3s(shell):
    (ra, dec), width = np.degrees(SIMULATION.pointing.direction), np.degrees(PIXEL) * 3600
    step = width / 3600
    (shell.folder / "bbs.skymodel").write_text(f"""\
FORMAT = Name, Type, Patch, Ra, Dec, I, ReferenceFrequency='1.1e9', SpectralIndex='[]', \
MajorAxis, MinorAxis, Orientation

 , , one, {ra:.6f}deg, {dec:.6f}deg
flat, POINT, one, {ra + 40.3 * step:.9f}deg, {dec - 9.7 * step:.9f}deg, 2
# a comment
steep, POINT, one, {ra - 170.1 * step:.9f}deg, {dec + 0.4 * step:.9f}deg, 3, , [-0.8, 0.5]
wide, GAUSSIAN, one, {ra + step:.9f}deg, {dec:.9f}deg, 4, 1.4e9, [0.3], {9 * width}, {5 * width}, 30
thin, GAUSSIAN, one, {ra:.9f}deg, {dec - step:.9f}deg, 1, , , {3 * width}, 0, 110
""")
    with edit(ms := copy(shell, "bbs.ms")) as main:
        # DP3 leaves out the change of the w term across a Gaussian, which here makes 2e-4.
        main.putcol("UVW", main.getcol("UVW") * [1, 1, 0])
    shell.run("predict bbs.ms --model bbs.skymodel --to-ms bbs.ms")
    theirs = dp3s_predict(shell, "bbs.ms", "bbs.skymodel")
    assert reference.error(column(ms, "MODEL_DATA"), theirs) < 1e-6
    subtracting = f"{IMAGE} --subtract bbs.skymodel"
    shell.run(f"invert bbs.ms --column MODEL_DATA {subtracting} -o nothing.fits")
    assert np.abs(fits.getdata(shell.folder / "nothing.fits")).max() < 2e-6  # of at least 2 Jy
    assert "outside the image" in shell.refusal(
        f"invert sky {IMAGE} --continue bbs.skymodel --niter 1"
    )


@pytest.mark.parametrize("logarithmic", ["true", "false"])
def test_a_lists_spectrum_is_of_stokes_i_alone_as_in_dp3(shell, logarithmic):
    (ra, dec), path = SIMULATION.pointing.direction, shell.folder / "polarised.txt"
    path.write_text(
        "Format = Name, Type, Ra, Dec, I, Q, U, V, "
        "SpectralIndex, LogarithmicSI, ReferenceFrequency\n"
        f"s,POINT,{ra!r}rad,{dec!r}rad,2,0.5,0.3,0.1,[-0.8],{logarithmic},1.2e9\n"
        f"t,POINT,{ra!r}rad,{dec!r}rad,0,0.2,0,0,[0.4],{logarithmic},1.2e9\n"
    )
    xx, xy, yx, yy = dp3s_predict(shell, "sky.ms", path.name)[0].T
    for stokes, twice in zip(STOKES, (xx + yy, xx - yy, xy + yx, (xy - yx) / 1j), strict=True):
        ours = sum(each.flux(stokes, SIMULATION.frequencies) for each in read_source_list(path))
        np.testing.assert_allclose(ours, twice / 2, atol=1e-6)


@pytest.mark.parametrize("stokes", "QUV")
def test_dp3_refuses_our_list_of_polarised_spectra_which_it_cannot_follow(shell, stokes):
    pointing, path = replace(SIMULATION.pointing, stokes=stokes), shell.folder / "ours.txt"
    terms = np.reshape([0.5, -1.0], (2, 1, 1))
    write_components(path, SIMULATION.image, pointing, [(3, 4, terms[0])])
    assert dp3s_predict(shell, "sky.ms", path.name).any()
    write_components(path, SIMULATION.image, pointing, [(3, 4, terms)], 1e9)
    with pytest.raises(subprocess.CalledProcessError):
        dp3s_predict(shell, "sky.ms", path.name)
    earlier = path.with_name("earlier.txt")
    earlier.write_text(path.read_text().replace(f"SpectralIndex{stokes}", "SpectralIndex"))
    for [source] in map(read_source_list, (path, earlier)):
        found = {each: source.flux(each, np.array([1e9, 2e9])).tolist() for each in STOKES}
        assert found == {each: [0, 0] for each in STOKES} | {stokes: [0.5, -0.5]}


def test_the_flagged_outliers_are_the_runs_own_where_it_selected_and_cut_its_chunks(tmp_path):
    """A low threshold puts many samples near it, so that any other neighbours would show."""
    array = ARRAY | {"antennas": 24, "channels": 40, "size": 3072}
    simulation = Simulation("demo", 6, **array, gain_phase=20)
    write_simulation(simulation, ms := tmp_path / "wide.ms")
    everything = slice(0, array["size"])
    model = Model.from_array(simulation.model(everything, everything), simulation.image.pixel)
    home, selection = tmp_path / "home", Selection(channels=(7, 36), dumps=(1, 7))
    with local_cluster(home, nodes=1, gridder_memory=700 * 2**20), Client(home=home) as client:
        client.ingest(ms, "wide")
        choices = {"selection": selection, "refinements": [Refinement()] * 2}
        run = client.wait(client.solve("wide", model, residual=True, outliers=2, **choices).id)
        assert client.last_pass(run.id, "wide").parts
        as_imaged = {"scale_weights": False, "product": "gains-2"}  # the last pass began with these
        client.export_corrected(run.id, ms, "LEFT", residual=True, **as_imaged)
        ours = client.image(run.id)[:, :]
    wsclean(
        tmp_path, array["size"], simulation.image.pixel, "-weight natural -data-column LEFT wide.ms"
    )
    theirs = fits.getdata(tmp_path / "theirs-dirty.fits")[0, 0].astype(float)
    kept = np.vdot(ours, theirs) / np.vdot(theirs, theirs)
    assert kept == pytest.approx(1 - 0.5 ** (2.4**2), abs=0.005)  # noise within 1.2 thresholds
    assert reference.error(kept * theirs, ours) < 1e-4
