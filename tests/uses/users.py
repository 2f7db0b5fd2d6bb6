"""The users of a run. Each returns what it got, and what it should have got."""

import re
import shutil
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import product
from typing import NamedTuple

import h5py
import numpy as np
import xarray
from astropy.io import fits
from astropy.wcs import WCS

from skyfacet.api.schemas.quality import Quality
from skyfacet.client.cycles import parent_named
from skyfacet.client.models import Model, SourceList, model_named
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.deconvolution import Cleaning
from tests.support.wsclean import column
from tests.uses.truth import CENTRE, HERTZ, IMAGE, SKY, Case, command, squared, stokes_i

PLAIN = Strategy(directions=0, outside=False, outliers=0, extended=False)
NOTHING = Cleaning(niter=1, threshold=1e9)  # which leaves a model as it was given
DEEP = Cleaning(niter=400, nmiter=1, mgain=1)  # which would leave any of these masks


def invert(client, **asked):
    return client.invert("obs", IMAGE, **asked)


def selfcal(client, **asked):
    return client.selfcal("obs", IMAGE, strategy=PLAIN, **asked)


def named(case, form):
    """Return the run's id, or the name of one of its exported files."""
    if form == "id":
        return case.run
    if form == "cube":
        return str(case.exported("c.fits", "--cube", "-o").with_name("c-cube-model.fits"))
    end = {"image": ".fits", "model": "-model.fits", "list": "-sources.txt", "series": ""}[form]
    return str(case.exported("o.fits", "-o").with_name(f"o{end}"))


def predict(case, model, wanted):
    found = np.zeros_like(case.data)
    stokes = None if case.kind.stokes == "I" else "I"  # which a polarised list needs
    run = case.result(case.client.predict("obs", model, stokes=stokes))
    for chunk in case.client.visibilities(run):
        found[chunk.sampling.rows] = chunk.visibilities
    return found, wanted()


def subtract(case, model, wanted):
    found = case.client.image(case.result(invert(case.client, subtract=model)))
    return found, case.image_of(case.data - wanted())


def spectrum_of(case, visibilities):
    """Return the dynamic spectrum at the centre, as [dump, channel]."""
    times, weights = column(case.path, "TIME"), column(case.path, "WEIGHT")[:, 0]
    weights = weights * (times == np.unique(times)[:, None])
    return weights @ visibilities.real / weights.sum(axis=1, keepdims=True)


def dynspec(case, **asked):
    run = case.result(case.client.dynspec("obs", [CENTRE], **asked))
    return case.client.dynamic_spectra(run)[0]


def dynspec_subtract(case, model, wanted):
    return dynspec(case, subtract=model), spectrum_of(case, case.data - wanted())


def taken_over(case, run, model, visibilities):
    """A clean keeps a given model as it is, but fits a polynomial to one that has steps."""
    if not (getattr(model, "terms", None) and model.terms.edges):
        return visibilities
    fitted, bands = case.of_product(run, "model"), case.kind.planes
    step = np.subtract(*(case.of_product(case.run, f"{each}model") for each in bands))
    assert np.abs(fitted - visibilities).max() < np.abs(step).max() / 3
    return fitted


def continue_from(case, model, wanted):
    run = case.result(invert(case.client, continue_from=model, cleaning=NOTHING))
    left = case.data - taken_over(case, run, model, wanted())
    return case.client.image(run, "residual"), case.image_of(left)


def solve(case, model, wanted):
    """A solve against a direct sum makes no image, so a list's residual is exported."""
    is_list = isinstance(model, SourceList)
    run = case.result(case.client.solve("obs", model, residual=not is_list))
    if not wanted().any():
        return np.abs(case.gains_of(run)).max(), 0  # all are flagged
    if is_list:
        solved = replace(case, run=run)
        return to_ms(solved, "--residual"), solved.corrected - wanted()
    return case.image(run, "image"), case.image_of(case.data - wanted()) * case.window


def selfcal_model(case, model, wanted):
    run = case.result(selfcal(case.client, model=model, cycles=[], cleaning=NOTHING))
    left = case.corrected_by(case.gains_of(run)) - taken_over(case, run, model, wanted())
    return case.client.image(run, "residual"), case.image_of(left)


def with_model(user, form, case):
    planes = ("",) if form == "id" else case.kind.planes  # by its id, a dirty run is its mean
    share = case.kind.stokes == "I"  # a list of another parameter says that it has no Stokes I
    model = model_named(named(case, form))
    return user(case, model, lambda: share * case.as_model(planes, form == "model"))


def with_mask(job, form, case):
    """The model has flux only where the mask is not 0."""
    mask = model_named(named(case, form), "mask")
    model = case.client.image(case.result(job(case.client, mask=mask, cleaning=DEEP)), "model")
    product = "model" if case.kind.cleans and form != "image" else "image"
    assert model.any()
    return model, model * (case.image(case.run, product) != 0)


def gains(case):
    found = case.client.image(case.result(invert(case.client, gains=case.run)))
    return found, case.image_of(case.corrected)


def nightly_gains(case):
    found = case.client.image(case.result(invert(case.client, gains=[case.run])))
    return found, case.image_of(case.corrected)


def add_to(case):
    """The next night has the same samples and no gains, and nothing more is cleaned."""
    image = case.client.status(case.run).description.image or IMAGE
    run = case.result(case.client.invert("later", image, add_to=case.run, cleaning=NOTHING))
    left = (case.corrected + case.data) / 2 - case.as_model(case.kind.planes)
    return case.image(run, "residual"), case.image_of(left) * case.window


def predict_gains(case):
    """The correction turns it back into the model, as it turns the data into the corrected."""
    found, model = np.zeros_like(case.data), Model.from_array(SKY, IMAGE.pixel)
    run = case.client.predict("obs", model, gains=case.run)
    for chunk in case.client.visibilities(case.result(run)):
        found[chunk.sampling.rows] = chunk.visibilities
    inverses = case.corrected_by(case.gains_of(case.run)) / case.data
    return (found - case.data) * inverses + case.corrected, case.of_pixels(SKY)


def dynspec_gains(case):
    return dynspec(case, gains=case.run), spectrum_of(case, case.corrected)


def h5parm_applied(case):
    name = f"by-{case.run}"
    gains = case.exported("g.h5", "--gains")  # a run's own gains leave the weights as they are
    command("ingest", case.path, "--name", name, "--gains", gains, "--no-scale-weights")
    run = case.client.wait(case.client.invert(name, IMAGE).id).id
    return case.client.image(run), case.image_of(case.corrected)


def h5parm(case):
    with h5py.File(case.exported("g.h5", "--gains")) as file:
        sizes, phases = (file[f"sol000/{each}000"] for each in ("amplitude", "phase"))
        values = (sizes["val"][()] * np.exp(1j * phases["val"][()]))[..., 0]
        rows = np.abs(column(case.path, "TIME")[:, None] - phases["time"][()]).argmin(axis=1)
        channels = np.abs(HERTZ[:, None] - phases["freq"][()]).argmin(axis=1)
    return case.corrected_by(values[rows][:, channels]), case.corrected


def gains_in_zarr(case):
    with xarray.open_zarr(case.exported("g.zarr", "--gains"), chunks=None) as table:
        times = (table.time.values - np.datetime64("1858-11-17")) / np.timedelta64(1, "s")
        wanted = case.client.gain_table(case.run).evaluate(times, table.frequency.values)
        return table.gain.values, wanted


def plot(case):
    return int(case.run.encode() in case.exported("g.png", "--plot").read_bytes()), 1


def branch(case):
    """With nothing more to do, it ends with the model and gains of its parent's last cycle."""
    client = case.client
    parent = parent_named(client, case.run)
    run = case.result(selfcal(client, parent=parent, cycles=[], cleaning=NOTHING))
    names = [each.name for each in client.status(case.run).steps]
    *_, last = (each for each in names if each.startswith(f"model-{parent.cycle}-"))
    return client.image(run, "residual"), case.image_of(
        case.corrected - case.of_product(case.run, last)
    )


def mosaic(case):
    """That of one run, with no primary beam, is the run's own image."""
    run = case.result(case.client.mosaic(case.run, size=32, primary_beam="none"))
    found, own = (
        np.array([case.image(id, f"{each}image") for each in case.kind.planes])
        for id in (run, case.run)
    )
    return found, own[:, 16:48, 16:48]


def pixels_in(path, case):
    if path.suffix == ".zarr":
        with xarray.open_zarr(path, chunks=None) as stored:
            return squared(max(stored.data_vars.values(), key=np.size).values.squeeze())
    pixels, header = fits.getdata(path, header=True)
    middle = WCS(header, fix=False).celestial.wcs_pix2world(*np.array(pixels.shape[:-3:-1]) // 2, 0)
    np.testing.assert_allclose(np.radians(middle), np.add(CENTRE, [0, case.kind.north]), 0, 1e-10)
    if case.kind.frame:
        middle = np.split(HERTZ, 2)["0001" in path.name].mean() * case.middle_shift
        assert header["SPECSYS"] == case.kind.frame and abs(header["CRVAL3"] / middle - 1) < 1e-8
    return squared(pixels.squeeze())


def last_product(case):
    return "residual" if case.kind.cleans else "image"


def images_beside(path, case):
    ends = (f"-{each}{last_product(case)}" for each in case.kind.planes)
    paths = (path if each == "-image" else path.with_stem(path.stem + each) for each in ends)
    return np.array([pixels_in(each, case) for each in paths])


def images(suffix, case):
    path = case.exported(f"o.{suffix}", "-o")
    made = case.client.status(case.run).description
    if made.product == "spectra":
        return fits.getdata(path)[0], spectrum_of(case, case.residual)
    if made.is_one_file:
        return pixels_in(path.with_stem(f"o-cube-{last_product(case)}"), case), case.last_images
    return images_beside(path, case), case.last_images


def cube(case):
    path = case.exported("c.fits", "--cube", "-o").with_stem(f"c-cube-{last_product(case)}")
    return pixels_in(path, case), case.last_images.squeeze()


def cut_out(case):
    path = case.exported("cut.fits", "--products", last_product(case), "--size", 32, "-o")
    whole = replace(case, kind=replace(case.kind, planes=("",)))
    return images_beside(path, whole), whole.last_images[:, 16:48, 16:48]


def planes_cut_out(case):
    names = ",".join(each + last_product(case) for each in case.kind.planes)
    path = case.exported("parts.fits", "--products", names, "--size", 32, "-o")
    return images_beside(path, case), case.last_images[:, 16:48, 16:48]


def to_ms(case, *options):
    command("export", case.run, "--to-ms", case.path, "--to-column", "OUT", *options)
    return stokes_i(case.path, "OUT")


def column_of(case):
    found, is_predict = to_ms(case), case.client.status(case.run).kind == "predict"
    return found, case.of_pixels(case.kind.given) if is_predict else case.corrected


def residual(case):
    return to_ms(case, "--residual"), case.residual


def flagged(case):
    path = shutil.copytree(case.path, case.path.with_name("flagged.ms"))
    found = to_ms(replace(case, path=path), "--write-flags")
    return found * ~column(path, "FLAG").any(axis=-1), case.corrected


def copied(case):
    path = case.exported("copy.ms", "--to-ms", case.path, "--residual", "--copy-to")
    return stokes_i(path, "DATA"), case.residual


def settings(case):
    """The printed command asks for the very same run again."""
    text, path = command("settings", case.run), case.path.with_name("again.toml")
    path.write_text(text)
    first = case.client.status(case.run)
    anew = {"name": "another"} if first.kind == "regroup" else {}
    words = re.search("# skyfacet (.*) THIS-FILE", text)[1].split()
    run = command(*words, path, "--detach", *(f"--{k}={v}" for k, v in anew.items())).strip()
    again, asked = case.client.wait(run).provenance.settings, first.provenance.settings | anew
    for cleaning in (each.get("cleaning") or {} for each in (again, asked)):
        cleaning |= {each: cleaning.get(each) or 0 for each in ("auto_threshold", "auto_mask")}
    return sum(again[name] != value for name, value in asked.items()), 0


def verdict(case):
    """The file has the status's figures, and a catalogue of another field leaves it in doubt."""
    (listed := case.path.with_name("elsewhere.csv")).write_text("ra,dec,flux\n1,80,3\n")
    path = case.exported("judged.fits", "--compare-with", listed, "-o")
    written = Quality.model_validate_json(path.with_name("judged-quality.json").read_text())
    assert "unmatched" in [each.code for each in written.faults] and written.verdict != "good"
    return written.noise, case.client.status(case.run).steps[-1].statistics["noise"]


class User(NamedTuple):
    use: Callable[[Case], tuple]
    covers: str  # the commands, each with its option, that it stands for


MODEL_USERS = {
    predict: "predict --model",
    subtract: "invert --subtract",
    dynspec_subtract: "dynspec --subtract",
    continue_from: "invert --continue",
    solve: "solve --model",
    selfcal_model: "selfcal --model",
}
MASKED_JOBS = {"invert": invert, "selfcal": partial(selfcal, cycles=[])}
FORMS = "id", "image", "model", "list", "series", "cube"

USERS = {
    **{
        f"{form}:{user.__name__}": User(partial(with_model, user, form), MODEL_USERS[user])
        for form, user in product(FORMS, MODEL_USERS)
    },
    **{
        f"mask-{form}:{job}": User(partial(with_mask, MASKED_JOBS[job], form), f"{job} --mask")
        for form, job in product(FORMS, MASKED_JOBS)
    },
    "gains:invert": User(gains, "invert --gains"),
    "gains:nightly": User(nightly_gains, "invert --gains"),
    "gains:dynspec": User(dynspec_gains, "dynspec --gains"),
    "gains:predict": User(predict_gains, "predict --gains"),
    "gains:ingest": User(h5parm_applied, "ingest --gains"),
    "gains:h5parm": User(h5parm, "export --gains"),
    "gains:zarr": User(gains_in_zarr, "export --gains"),
    "gains:plot": User(plot, "export --plot"),
    "add-to": User(add_to, "invert --add-to"),
    "branch": User(branch, "selfcal --from"),
    "mosaic": User(mosaic, "mosaic runs"),
    "images:fits": User(partial(images, "fits"), "export run, export --output"),
    "images:zarr": User(partial(images, "zarr"), "export --output"),
    "images:parts": User(planes_cut_out, "export --products"),
    "one-file": User(cube, "export --cube"),
    "cut-out": User(cut_out, "export --products, export --size"),
    "column:plain": User(column_of, "export --to-ms, export --to-column"),
    "column:flagged": User(flagged, "export --write-flags"),
    "residual:column": User(residual, "export --residual"),
    "residual:copy": User(copied, "export --copy-to"),
    "verdict": User(verdict, "export --compare-with, export --strict"),
    "settings": User(settings, "settings run"),
}
"""By their names, which may begin with that of a group."""
