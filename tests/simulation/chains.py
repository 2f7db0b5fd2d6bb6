"""What one pass that refines a chain of gains must give, worked out with no cluster and no faults.

The model's visibilities and the image are the reference's. The arithmetic of the chain is the
product's own, so this judges how the work is shared, summed and recovered. The arithmetic itself is
judged against known errors in tests/operations/test_refine.py.
"""

from functools import partial

import numpy as np

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.data.parts import ChunkPart, chunk_index
from skyfacet.data.rejection import Rejection
from skyfacet.planning.plan import Plan
from skyfacet.science.calibration import GainSolveSetup
from skyfacet.science.calibration.gains.chain import flux_of
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.science.calibration.gains.gain_table import ChainTable, logarithms_of
from skyfacet.science.calibration.refinement import (
    refine_bandpass,
    refine_fast_terms,
    refine_spectrum,
)
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.selfcal import USUAL_THRESHOLD
from skyfacet.science.calibration.solving.antenna_sums import UnitAntennaSums, columns_for
from tests.simulation.data import ANTENNAS, DUMPS, Observation
from tests.support.gains import sweeping_by


def _units(data: Observation, plan: Plan) -> list[list[tuple[Chunk, np.ndarray]]]:
    """Return each unit's chunks or parts of chunks, with their models.

    The cuts matter: a row's sums in several chunks are joined within a bundle.
    """
    units, times_taken = [], [np.zeros(model.shape, int) for model in data.predicted]
    for unit in range(plan.unit_count):
        units.append([])
        for member in plan.unit_chunks_and_parts(unit):
            index = chunk_index(member)
            chunk, is_part = data.chunks[index], isinstance(member, ChunkPart)
            region = member.select(chunk.sampling) if is_part else (slice(None), slice(None))
            times_taken[index][region] += 1
            units[-1].append(
                (member.cut(chunk) if is_part else chunk, data.predicted[index][region])
            )
    assert all((each == 1).all() for each in times_taken), "A plan must take each sample once."
    return units


def errors_of_pass(
    data: Observation,
    plan: Plan,
    solving: GainSolveSetup,
    old: ChainTable,
    new: ChainTable,
    image: np.ndarray,
    factor: float,
    new_factor: float,
) -> dict[str, float]:
    """Return the relative errors of a pass's residual image and of its new table, by name.

    The gains are solved against the model times `factor`, which the pass before has measured.
    `new_factor` is what this pass has measured in its turn.
    """
    sums = UnitAntennaSums(solving, old, old.bins, 0)
    add = sweeping_by(partial(sums.add, scale=factor))
    subtraction, blocks = Subtraction(data.image, old, Rejection(USUAL_THRESHOLD)), []
    models, count = [], len(old.directions)
    for number, unit in enumerate(_units(data, plan)):
        for (chunk, model), bundle in zip(unit, plan.unit_bundles(number), strict=True):
            sums.begin_chunk(bundle)
            own = subtraction.residuals(chunk, model.astype(np.complex64), add).chunk
            place = own.sampling.uvw, own.sampling.frequencies
            blocks.append((*place, own.visibilities, own.weights))
            models.append((*place, model, own.weights))
        terms = sums.fast_terms()  # which ends the unit's rows, and returns the sums so far
    fast = np.zeros((len(DUMPS) * ANTENNAS, columns_for(count)))
    fast[terms.solutions] = terms.in_full()
    before, after = (
        np.stack([each.row(time) for time in range(len(DUMPS))]) for each in (old, new)
    )
    solved = after["directions"].shape[2] if "directions" in after.dtype.names else 0
    inside = [each.inside for each in old.directions]
    right, statistics = refine_fast_terms(
        fast.reshape(len(DUMPS), ANTENNAS, -1), before, old.band, inside, True, True
    )
    expected = logarithms_of(right, count)
    expected[right["flag"] == 0] -= statistics.offsets
    names = [each.name for each in old.directions]
    kept = [names.index(each.name) for each in new.directions[:solved]]
    expected = expected[:, :, [0, *(1 + each for each in kept)]]
    ones = np.zeros((ANTENNAS, len(old.bins)), np.complex64)
    was, now = (ones if each.bandpass is None else each.bandpass for each in (old, new))
    bandpass = refine_bandpass(sums.slow, was, old.bins, old.band, True, True)
    bandpass = was if statistics.spoils_bandpass else bandpass

    def fluxes(directions: list[Direction]) -> np.ndarray:
        own = (flux_of(each, old.band, old.bins.middles) for each in directions if not each.inside)
        return np.concatenate([[1], *own])

    spectra = [
        refine_spectrum(*each, sums.slow.levels)
        for each in zip(old.directions, sums.slow.spectra, strict=True)
    ]
    residual = reference.invert_blocks(blocks, data.image.size, data.image.pixel)
    # A residual's error is relative to itself or to its model's image, whichever is larger.
    subtracted = reference.invert_blocks(models, data.image.size, data.image.pixel)
    scale = max(residual, subtracted, key=np.linalg.norm)
    return {
        "image": reference.error(scale + (image - residual), scale),
        "signal to noise": float(abs(after["snr"] - right["snr"]).max() / right["snr"].max()),
        "gains": float(abs(np.exp(logarithms_of(after, solved) - expected) - 1).max()),
        "scale": abs(new_factor / (factor * statistics.scale) - 1),
        "flags": float((after["flag"] != right["flag"]).any()),
        "bandpass": float(abs(now - bandpass).max()),
        "spectra": reference.error(
            fluxes(list(new.directions[:solved])), fluxes([spectra[i] for i in kept])
        ),
    }
