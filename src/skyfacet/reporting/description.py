"""Deriving what a run makes from its record, which is the one place that interprets its settings.

Nothing here is stored, so it holds for the runs of every format. Settings that an earlier version
lacked have the defaults that it behaved by. It reads no object, since a status needs no store.
"""

from dataclasses import replace

from pydantic import TypeAdapter

from skyfacet.api.schemas import RunDescription, WholeModel
from skyfacet.api.schemas.description import Product
from skyfacet.data.planes import SPECTRAL_FRAMES
from skyfacet.data.rejection import Rejection
from skyfacet.data.selection import Selection
from skyfacet.data.sky import STOKES
from skyfacet.data.solutions import UPLOADED
from skyfacet.operations.extend import EXTENDED
from skyfacet.science.calibration.selfcal import CONTINUUM
from skyfacet.state.gains import LIGHT_CURVES, NO_GAINS, WATCHED
from skyfacet.state.records import Run, Step

_SELECTION = TypeAdapter(Selection)
_PRODUCTS: dict[str, Product] = {
    "predict": "visibilities",
    "solve": "gains",
    "regroup": "observation",
    "dynspec": "spectra",
    "mosaic": "mosaic",
}


def describe(run: Run) -> RunDescription:
    """Return the meaning of a run's results, whether or not it has made them yet."""
    asked, read, planes = run.provenance.settings, run.observation, run.agenda.planes
    sub_bands = planes.channels if planes else asked.get("channels_out", 1)
    intervals = planes.intervals if planes else asked.get("intervals_out", 1)
    selection = _SELECTION.validate_python(asked.get("selection", {}))
    centre = read.selection.centre or selection.centre  # a solve may have taken its model's
    frame, rejection = asked.get("spectral_frame"), rejection_of(run)
    gains = run.id if "gains" in run.agenda.aliases else asked.get("gains")
    if run.kind == "predict" or f"{NO_GAINS}{gains}" in run.provenance.inputs:
        gains = None  # since those correct nothing
    is_uploaded = bool(gains) and any(each.startswith(UPLOADED) for each in run.provenance.inputs)
    is_given_gains = run.kind != "predict" and (asked.get("gains") or asked.get("nightly_gains"))
    with_regions = asked, *asked.get("refinements", ())
    outside = (each.statistics.get("outside_sources", 0) for each in run.accepted_steps)
    return RunDescription(
        product=_PRODUCTS.get(run.kind, "planes" if sub_bands * intervals > 1 else "image"),
        image=asked.get("image"),
        sub_bands=sub_bands,
        intervals=intervals,
        places=len(asked.get("places", ())),
        is_one_file=asked.get("cube", False),
        rest_frequency=asked.get("rest_frequency"),
        stokes=tuple(e for e in STOKES if e in (asked.get("stokes") or [read.pointing.stokes])),
        is_turned=asked.get("parang", False),
        spectral_frame=SPECTRAL_FRAMES[frame] if frame else read.pointing.spectral_frame,
        centre=centre or read.pointing.direction,
        aim=asked.get("pointing"),
        selection=replace(selection, centre=centre),
        weighting=asked.get("weighting", {}),
        model=_whole_model(run),
        continuum_order=asked.get("fit_order"),
        gains=None if is_uploaded else gains,
        nightly_gains=asked.get("nightly_gains", {}),
        has_uploaded_gains=is_uploaded,
        leaves_changes=gains != run.id and LIGHT_CURVES in run.provenance.inputs,
        watched=tuple(
            each.removeprefix(WATCHED) for each in run.provenance.inputs if each.startswith(WATCHED)
        ),
        is_calibrated=bool(is_given_gains) or run.kind in ("solve", "selfcal"),
        outliers=rejection.threshold if rejection else 0.0,
        outliers_min_uv=asked.get("calibration", {}).get("min_uv", 0.0),
        regions=tuple({own["name"]: 0 for e in with_regions for own in e.get("regions", ())}),
        psf=run.step.inputs.get("psf", "psf") if run.step.kind == "restored" else "psf",
        outside_sources=round(max(outside, default=0)),
    )


def last_pass_of(run: Run) -> Step | None:
    """Return the latest step that has read all the visibilities: in a clean, to image them."""
    passes = [each for each in run.accepted_steps if each.reads_visibilities and not each.thin]
    return next((each for each in passes[::-1] if each.kind == "image" or not run.cleans), None)


def rejection_of(run: Run) -> Rejection | None:
    """Return how a run's last pass rejected outliers, which is what its results leave out."""
    last = last_pass_of(run)
    return last.rejection if last else None


def _whole_model(run: Run) -> WholeModel:
    asked = run.provenance.settings
    if run.kind in ("predict", "solve"):  # whereas a selfcal goes on cleaning its `model`
        is_subtracted = asked.get("as_subtracted", False)
        return WholeModel(given=asked.get("model"), is_subtracted=is_subtracted, is_cleaned=False)
    return WholeModel(
        given=asked.get("subtract"),
        is_subtracted=bool(asked.get("subtract")),
        is_cleaned=bool(asked.get("cleaning")) or run.cleans,
        has_continuum=CONTINUUM in run.agenda.aliases,
        is_extended=bool(run.result_of(EXTENDED)),
    )
