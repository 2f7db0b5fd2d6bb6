"""What a `SkySurvey` has found, as a part of a later pass's model."""

from collections.abc import Iterator

import numpy as np

from skyfacet.data.chunks import Chunk
from skyfacet.operations.base import Input, Job, Visibilities
from skyfacet.operations.unit import Unit
from skyfacet.science.calibration.gains.directions import SurveyedSky
from skyfacet.science.calibration.sources.sky_survey import visibilities_of
from skyfacet.store import Store


def surveyed_sky(survey: Input, store: Store) -> SurveyedSky:
    sky = survey.read(store).surveyed
    assert sky, f"{survey.manifest.key} is not of a survey."
    return sky


def with_whole_model(
    unit: Unit, model: Input | None, survey: Input | None
) -> Iterator[tuple[Chunk, Visibilities]]:
    """Yield each of a unit's chunks with the visibilities of a model and a survey's transients.

    Without a model, the survey's steady points stand in for one.
    """

    def read_survey(job: Job, store: Store) -> SurveyedSky | None:
        return surveyed_sky(survey, store) if survey else None

    sky = unit.cached(read_survey)
    blank = ((each, np.zeros(each.sampling.shape, np.complex64)) for each in unit.chunks)
    for chunk, predicted in unit.with_model() if model else blank:
        if sky:
            predicted += visibilities_of(sky, chunk.sampling, steady=not model)
        yield chunk, predicted
