import gc
import multiprocessing
import os

import numpy as np
import pytest

from skyfacet.runtime import shared_memory
from skyfacet.runtime.shared_memory import (
    ReplyBufferPool,
    SharedMemoryReply,
    copy_reply_to_shared_buffer,
)


def reply(value: float, size: int = 1000):
    return {"arrays": [np.full((size, 3), value + 1j), np.arange(7, dtype="u1")], "last": True}


def answer(address, value):
    return copy_reply_to_shared_buffer(reply(value), address)


def fetch(buffers: ReplyBufferPool, value: float, size: int = 1000):
    buffer = buffers.take("peer")
    return buffers.open(
        buffer, copy_reply_to_shared_buffer(reply(value, size), buffer.address)
    ), buffer.address


def test_another_process_leaves_its_arrays_in_the_buffer():
    buffers = ReplyBufferPool()
    buffer = buffers.take("peer")
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        placed = pool.apply(answer, (buffer.address, 5))
    assert isinstance(placed, SharedMemoryReply) and len(placed.pickled) < 1000
    np.testing.assert_equal(buffers.open(buffer, placed), reply(5))


def test_a_buffer_is_used_again_only_when_no_view_of_its_arrays_is_left():
    buffers = ReplyBufferPool()
    first, address = fetch(buffers, 1)
    row = first["arrays"][0][17:][2]
    del first
    gc.collect()
    others = [fetch(buffers, 2) for _ in range(3)]
    assert (row == 1 + 1j).all() and address not in [each for _, each in others]
    del row
    assert fetch(buffers, 3)[1] == address


@pytest.mark.parametrize("successor", ["buffer", "file"])
def test_a_late_callee_writes_to_nothing_that_has_taken_the_descriptor(successor, tmp_path):
    buffers = ReplyBufferPool()
    abandoned = buffers.take("peer").address
    with (tmp_path / "file").open("w+b") as file:
        kept = buffers.take("peer")
        taken = kept.address.descriptor if successor == "buffer" else file.fileno()
        assert not isinstance(
            copy_reply_to_shared_buffer(reply(1), abandoned._replace(descriptor=taken)),
            SharedMemoryReply,
        )
        assert not any(os.pread(taken, 100, 0))


def test_a_callee_elsewhere_or_with_too_much_replies_as_usual(monkeypatch):
    buffer, value = ReplyBufferPool().take("peer"), reply(1)
    assert (
        copy_reply_to_shared_buffer(value, buffer.address._replace(network="another machine"))
        is value
    )
    monkeypatch.setattr(shared_memory, "CAPACITY", 1000)
    assert copy_reply_to_shared_buffer(value, buffer.address) is value


def test_buffers_that_have_grown_are_not_all_kept(monkeypatch):
    monkeypatch.setattr(shared_memory, "MIN_KEPT_BYTES", 0)
    buffers, size = ReplyBufferPool(), 100_000
    for large in range(20):
        held = [fetch(buffers, 1, size if index == large else 1) for index in range(20)]
        while held:
            held.pop()
    kept = [buffers.take("peer") for _ in range(20)]
    assert 48 * size <= sum(each.resident for each in kept) < 2.1 * 48 * size
