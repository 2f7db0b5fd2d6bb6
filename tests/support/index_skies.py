"""Fields of points behind a primary beam, and the errors of their catalogued spectral indices."""

import numpy as np
from scipy.spatial import KDTree

from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.weighting import Weighting
from skyfacet.simulate import Simulation
from skyfacet.store import read
from tests.support.inline_runs import InlineService

ARRAY = {"antennas": 96, "dumps": 8, "channels": 24, "frequency": 1e9, "bandwidth": 0.4}
FIELD = {"size": 512, "field": 1.9, "reach": 0.7, "sources": 500, "extended": 0, "diffuse": 0}


def index_errors(seed: int, weighting: Weighting, **options: float) -> np.ndarray:
    """Clean a field, and judge the points that have an index and no neighbour within two beams.

    Returns:
        [3, point]: the index's error, the true apparent flux in sigmas, and the beam's power.
    """
    simulation = Simulation("faint", seed, **ARRAY | FIELD | options)
    field, image = simulation.field, simulation.image
    places = np.column_stack([field.sources["y"], field.sources["x"]])
    thermal = simulation.preset.noise / np.sqrt(simulation.visibilities)
    wanted = thermal * 16 * 30 ** np.random.default_rng(seed).random(len(places))
    seen = np.maximum(
        field.spectra(simulation.frequencies).mean(axis=0), field.sources["flux"] / 10
    )
    is_inside = (np.abs(places - image.size / 2) < image.size / 2 - 5).all(axis=1)
    field.sources["flux"] *= wanted / seen * is_inside

    chunks = map(simulation.chunk, range(simulation.chunk_count))
    service = InlineService(simulation.pointing, simulation.contents, chunks)
    run = service.clean(image=image, cleaning=FINAL_CLEANING, weighting=weighting)
    last = run.history.outcomes[-1]
    parts = (read(service.store, each) for each in last.result.read(service.store).sources)
    listed = np.frombuffer(b"".join(parts), SOURCE)

    step = 1e-3
    hertz = simulation.pointing.frequency * np.exp([-step, 0, step])
    low, middle, high = field.spectra(hertz)[:, is_inside]
    powers, places = middle / field.spectra(hertz, beam=False)[1, is_inside], places[is_inside]
    beam = run.beam.major / image.pixel
    misses, matches = KDTree(np.column_stack([listed["y"], listed["x"]])).query(places)
    errors = listed["spectral_index"][matches] - np.log(high / low) / (2 * step)
    is_alone = KDTree(places).query(places, [2])[0][:, 0] > 2 * beam
    is_judged = is_alone & (misses < beam / 2) & np.isfinite(errors)
    return np.array([errors, middle / last.statistics["noise"], powers])[:, is_judged]
