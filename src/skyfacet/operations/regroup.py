"""Regroup: copy an observation into chunks that are compact on the uv plane.

`Scatter` followed by `Gather` is a shuffle. `SortLoads` does without one. The work of their units
is in `state.chunks.regrouping`, and the terms are explained in `planning.regrouping`.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise

from skyfacet.errors import DamagedError
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result
from skyfacet.operations.shapes import Rewrite
from skyfacet.operations.unit import RewriteUnit
from skyfacet.planning.regrouping import RegroupPlan
from skyfacet.state.artifacts import Manifest, Receipt
from skyfacet.state.chunks.regrouping import (
    Regrouper,
    RegroupReceipt,
    SampleChecksum,
    ScatteredLoadError,
    require_same_samples,
    sorted_chunks,
    table_pages,
)
from skyfacet.state.observations import Observations
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import folder, keys_after_end, write_document
from skyfacet.store import Ref, Store, read


@dataclass(frozen=True)
class _ScatteredBlock:
    """The samples that one block of loads has read in regrouping, and where it has stored them."""

    indices: tuple[Ref, ...]
    read: SampleChecksum


@dataclass(frozen=True, kw_only=True)
class _Regrouping(Rewrite):
    plan: Ref  # the encoded RegroupPlan
    copy_name: str  # of the observation that is being made, which is open until the last step
    copy_id: str

    def result_bytes(self, data: Dataset) -> int:
        return 0  # the copy counts against the quota as an observation

    def objects_of(self, receipt: Receipt, store: Store) -> list[Ref]:
        chunks = sorted_chunks(store, self.copy_id, receipt)
        return [chunk.ref for chunk in chunks if not chunk.offset]

    def _regrouper(self, unit: RewriteUnit) -> Regrouper:
        plan, scratch = unit.cached(self._read_plan), f"{folder(unit.job.run)}regrouping/"
        places = unit.source, scratch, self.copy_id
        return Regrouper(unit.store, plan, *places, unit.threads, unit.check)

    def _read_plan(self, job: Job, store: Store) -> RegroupPlan:
        return RegroupPlan.decode(bytes(read(store, self.plan)))

    def _seal_copy(self, gathered: PassResults, samples_read: SampleChecksum) -> Result:
        """Seal the regrouped observation, if the samples written are exactly those that were
        accepted.
        """
        units, accepted = _regroup_receipts(gathered), gathered.job.observation.accepted
        written = sum((each.written for each in units), SampleChecksum())
        require_same_samples(accepted, samples_read, written)
        pages = table_pages(gathered.store, [each.index for each in units])
        observations = Observations(gathered.materials.catalog, gathered.store)
        observations.mend_contents_of_copy(self.copy_name, self.copy_id, gathered.job.observation)
        observations.seal_with(
            self.copy_name, self.copy_id, pages, keys_after_end(gathered.job.run)
        )
        manifest = Manifest(accepted, (samples_read.tally,))
        return Result(manifest, {"chunks_written": written.tally.chunks})


@dataclass(frozen=True, kw_only=True)
class SortLoads(_Regrouping):
    """The operation that regroups without a shuffle, by sorting each load of chunks by itself."""

    KIND = "sort"

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        return _receipt(self._regrouper(unit).sort_load(unit.index))

    def result(self, gathered: PassResults) -> Result:
        return self._seal_copy(
            gathered, sum((each.read for each in _regroup_receipts(gathered)), SampleChecksum())
        )


@dataclass(frozen=True, kw_only=True)
class Scatter(_Regrouping):
    """The first half of regrouping's shuffle: store each load of chunks in order of uv bucket."""

    KIND = "scatter"

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        return _receipt(self._regrouper(unit).scatter_load(unit.index))

    def objects_of(self, receipt: Receipt, store: Store) -> list[Ref]:
        return []  # gathering scatters a load again if it must

    def result(self, gathered: PassResults) -> Result:
        loads, store, blocks = _regroup_receipts(gathered), gathered.store, []
        for start, stop in pairwise(self._read_plan(gathered.job, store).block_loads):
            own = loads[start:stop]
            samples = sum((each.read for each in own), SampleChecksum())
            block = _ScatteredBlock(tuple(each.index for each in own), samples)
            blocks.append(write_document(store, gathered.job.run, "block", encode(block)))
        return Result(gathered.manifest(scattered=tuple(blocks)), {})


@dataclass(frozen=True, kw_only=True)
class Gather(_Regrouping):
    """The second half of regrouping's shuffle: sort each uv bucket into the new observation's
    chunks.
    """

    KIND = "gather"

    scattered: Input

    def rewrite(self, unit: RewriteUnit) -> Receipt:
        """Sort one bucket, first scattering a load again if the store has lost or
        damaged its part.
        """
        regrouper, mended = self._regrouper(unit), set[int]()
        block = unit.cached(self._blocks)[regrouper.plan.block_of_bucket(unit.index)]
        indices = decode(_ScatteredBlock, read(unit.store, block)).indices
        while True:
            try:
                return _receipt(regrouper.gather_bucket(unit.index, indices))
            except ScatteredLoadError as error:
                load, reason = error.load, error.reason
            # This is outside the handler, whose traceback holds the bucket's samples.
            if load in mended:
                raise DamagedError(reason)
            mended.add(load)
            regrouper.scatter_load(load)  # which writes the same bytes under the same keys

    def result(self, gathered: PassResults) -> Result:
        store = gathered.store
        blocks = (
            decode(_ScatteredBlock, read(store, ref)) for ref in self._blocks(gathered.job, store)
        )
        return self._seal_copy(gathered, sum((each.read for each in blocks), SampleChecksum()))

    def _blocks(self, job: Job, store: Store) -> Sequence[Ref]:
        return self.scattered.read(store).scattered


def _receipt(done: RegroupReceipt) -> Receipt:
    tally = done.read.tally if done.read.tally.chunks else done.written.tally
    return Receipt(tally, report=encode(done).decode())


def _regroup_receipts(gathered: PassResults) -> list[RegroupReceipt]:
    return [decode(RegroupReceipt, each.report.encode()) for each in gathered.materials.receipts()]
