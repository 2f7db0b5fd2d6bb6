"""A run's fits on one worker take turns, and wait for no other run's."""

from concurrent.futures import ThreadPoolExecutor, wait
from unittest.mock import Mock

import pytest

from skyfacet.operations.fitting import turn_to_fit
from skyfacet.system.killable import StoppedError


def facet_of(run: str, wanted: bool = True) -> Mock:
    return Mock(job=Mock(run=run), wanted=lambda: wanted)


def fit(facet: Mock) -> str:
    with turn_to_fit(facet):
        return facet.job.run


def test_a_long_fit_holds_up_only_its_own_run() -> None:
    with ThreadPoolExecutor(3) as threads:
        with turn_to_fit(facet_of("survey")):
            own = threads.submit(fit, facet_of("survey"))
            unwanted = threads.submit(fit, facet_of("survey", wanted=False))
            assert threads.submit(fit, facet_of("solve")).result(60) == "solve"
            assert not wait([own, unwanted], 0.1).done
        assert own.result() == "survey"
        with pytest.raises(StoppedError):
            unwanted.result()
