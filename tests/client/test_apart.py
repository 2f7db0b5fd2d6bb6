"""A set is written by a child process, whose end is an ordinary error for the caller."""

import resource
import socket
import threading
from functools import partial
from pathlib import Path

import pytest

from skyfacet.client.apart import apart
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.formats.ms import swap, write_model_column
from tests.formats.test_ms_model import assert_model, predictions
from tests.formats.test_ms_swap import files
from tests.support.measurement_sets import PLAIN, build


@pytest.fixture(autouse=True)
def as_a_library(monkeypatch):
    """A command that an earlier test ran in this process has allowed it to end, for good."""
    monkeypatch.setattr("skyfacet.client.apart._MAY_END", threading.Event())


@pytest.fixture
def path(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    return build(tmp_path / "a.ms")


def write_as_the_disk_refuses_headers(path, fetch):
    sync = swap.Draft.sync

    def syncing(draft):
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, resource.RLIM_INFINITY))
        sync(draft)

    swap.Draft.sync = syncing
    write_model_column(path, fetch())


def test_casacores_abort_is_raised_and_the_caller_goes_on(path):
    before, predicted = files(path), predictions(path)
    with pytest.raises(BadInputError, match="nothing there is harmed: check the disk"):
        apart(write_as_the_disk_refuses_headers, path, partial(iter, predicted))
    assert files(path) == before
    apart(write_model_column, path, iter(predicted))
    assert_model(path, [PLAIN], [1])


def test_an_error_on_either_side_is_raised_and_leaves_no_draft(path):
    before, predicted = files(path), predictions(path)

    def cut_short():
        yield predicted[0]
        raise NotFoundError("gone")

    with pytest.raises(NotFoundError, match="gone"):
        apart(write_model_column, path, cut_short())
    with pytest.raises(BadInputError, match="more samples than were predicted"):
        apart(write_model_column, path, iter(()))
    assert files(path) == before and not (path / "skyfacet.partial").exists()


def test_the_callers_default_timeout_does_not_matter():
    before = socket.getdefaulttimeout()
    socket.setdefaulttimeout(600)
    try:
        assert apart(sum, iter([1, 2, 3])) == 6
    finally:
        socket.setdefaulttimeout(before)
