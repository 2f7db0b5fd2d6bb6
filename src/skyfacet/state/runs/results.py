"""Reading, verifying and deleting the objects that a run's record leads to."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache, lru_cache, partial

import msgspec

from skyfacet.catalog import ABSENT, Catalog, delete_all, get_all
from skyfacet.data.chunks import Tally
from skyfacet.data.planes import PlaneNames, PlaneProduct
from skyfacet.errors import (
    ConflictError,
    DamagedError,
    NotFoundError,
)
from skyfacet.planning import Plan
from skyfacet.planning.plan import HEADER_BYTES
from skyfacet.state.artifacts import Manifest, Receipt, refs_in
from skyfacet.state.chunks.objects import StoredChunk
from skyfacet.state.chunks.regrouping import sorted_chunks
from skyfacet.state.chunks.views import open_source
from skyfacet.state.cubes.planes import (
    MEANS,
    PLANES,
    PlaneRecord,
    plane_objects,
    plane_problems,
    read_plane,
)
from skyfacet.state.observations import Observations
from skyfacet.state.predictions import (
    PredictedChunks,
    WrittenChunks,
    indexed_objects,
    map_reads,
    read_index,
)
from skyfacet.state.records import (
    BATCH,
    Run,
    Step,
    decode,
)
from skyfacet.state.runs.keys import (
    folder,
    kept_key,
    receipt_key,
)
from skyfacet.state.runs.reading import ACTIVE, RunRecords, no_result
from skyfacet.state.shares import shares_objects
from skyfacet.store import (
    Ref,
    Store,
    damage_to,
    delete_many,
    find_damage,
    read,
    read_unchecked,
)

_CACHED_INDICES = 256  # neighbouring chunks may each be in another unit, one for each sub-band


def count_mismatches(step: Step, manifest: Manifest) -> list[str]:
    """List the ways in which a manifest fails to show that every chunk was counted exactly once."""
    by_facet = "visibilities" not in step.makes

    def counts(tally: Tally) -> str:
        weights = f" of weight {tally.weight_sum}" if by_facet else ""
        return f"{tally.chunks} chunks with {tally.visibilities} visibilities{weights}"

    return [
        f"{f'Facet {index}' if by_facet else 'The pass'} counted {counts(tally)}, "
        f"but ingest accepted {counts(manifest.accepted)}."
        for index, tally in enumerate(manifest.counted)
        if counts(tally) != counts(manifest.accepted)
    ]


class RunResults(RunRecords):
    """The plans and results of runs, in the store."""

    def __init__(self, catalog: Catalog, store: Store) -> None:
        super().__init__(catalog)
        self.store = store
        self._predicted_chunks = lru_cache(maxsize=8)(self._read_predicted_chunks)
        self._chunk_index = lru_cache(_CACHED_INDICES)(partial(read_index, store))

    def plan(self, run: Run, step: Step | None = None) -> Plan:
        """Read the plan of a step, by default the one under way."""
        return Plan.decode(bytes(read(self.store, (step or run.step).plan)))

    def plan_header(self, run: Run) -> Plan:
        """Read the present step's layout and memory, and not its units, which may be many."""
        ref = run.step.plan
        with suppress(DamagedError):
            start = read_unchecked(self.store, ref.key, 0, min(ref.size, HEADER_BYTES))
            if header := Plan.decode_header(bytes(start)):
                return header
        return self.plan(run)  # which names the damage

    def manifest(self, run: Run, product: str = "image") -> Manifest:
        """Read a finished step's manifest, with its image from the plane that `product` names.

        See `Run.products`. The first plane comes with the others behind it.
        """
        name, _, plane = run.resolve_product(product).partition(":")
        cube = run.agenda.planes
        if cube and cube.products and all(name != each.name for each in run.all_steps):
            return self._plane_manifest(run, cube, product)
        planes = {each.name: 1 for each in run.agenda.forecast if each.kind != BATCH}
        planes |= {each.name: each.planes for each in run.steps_ever if each.kind != BATCH}
        if plane not in ("", *map(str, range(planes.get(name, 0)))) or name not in planes:
            names = ", ".join(
                each.name for each in run.all_steps if each.kind not in ("density", BATCH)
            )
            raise NotFoundError(f"Run {run.id} has no product {product}: choose from {names}.")
        manifest = self._manifest(run, name)
        if manifest.image and int(plane or 0):
            return replace(manifest, image=manifest.image.plane(int(plane)))
        return manifest

    def _plane_manifest(self, run: Run, names: PlaneNames, product: str) -> Manifest:
        """Read the manifest of one image of a cube, which it has once its plane has a receipt."""
        if (wanted := names.find(run.resolve_product(product).removesuffix(":0"))) is None:
            first, last = (PlaneProduct(each, names.products[-1]) for each in (0, names.count - 1))
            raise NotFoundError(
                f"Run {run.id} has no product {product}: "
                f"choose one such as {names.name(first)} to {names.name(last)}."
            )
        return self.plane(run, wanted.plane, wanted.is_mean).images[wanted.product]

    def plane(self, run: Run, number: int, is_mean: bool = False) -> PlaneRecord:
        """Read the record of one plane or mean of a cube, or raise if it has no receipt.

        No mean is read before the run has ended, since one that misses is made again.
        """
        if is_mean and run.state in ACTIVE:
            raise no_result(run)
        steps = [each for each in run.steps if each.kind == (MEANS if is_mean else PLANES)]
        for step in steps[-1:] if is_mean else steps:
            entry = self.catalog.get(receipt_key(run.id, step.name, number))
            if entry and (record := decode(Receipt, entry.value).index):
                return read_plane(self.store, record)
        raise no_result(run)

    def finished_planes(self, run: Run) -> list[int]:
        """List the planes of a cube that can be read so far."""
        steps = (each for each in run.steps if each.kind == PLANES)
        return sorted(unit for s in steps for unit, each in self.receipts(run, s) if each.index)

    def _manifest(self, run: Run, step: str) -> Manifest:
        if (ref := run.result_of(step)) is None:
            raise no_result(run)
        manifest = decode(Manifest, read(self.store, ref))
        return replace(manifest, image=None) if run.has_expired(step) else manifest

    def predicting_step(self, run: Run) -> Step:
        """Return the run's latest step that makes visibilities."""
        for step in reversed(run.steps):
            if "visibilities" in step.makes:
                return step
        raise NotFoundError(f"Run {run.id} made no visibilities: export it with -o or --gains.")

    def receipts(self, run: Run, step: Step | None = None) -> Iterator[tuple[int, Receipt]]:
        """Yield the number and receipt of each committed unit of a step, by default the latest."""
        prefix = f"predicted/{run.id}/{(step or run.step).name}/"
        for key, entry in self.catalog.scan(prefix).items():
            yield int(key.removeprefix(prefix)), decode(Receipt, entry.value)

    def predicted(self, run: Run) -> list[int]:
        """List the indices of the predicted chunks that can be read so far."""
        step = self.predicting_step(run)
        units = [unit for unit, _ in self.receipts(run, step)]
        return self._predicted_chunks(step.plan).complete(units) if units else []

    def predicted_chunk(self, run: Run, index: int) -> memoryview | None:
        """Read a predicted chunk as complex64 [row, channel], or return None if it is not written
        yet.
        """
        written = self.written_chunks(run, [index])
        return written.read(index) if written and written.has(index) else None

    def written_chunks(self, run: Run, wanted: Sequence[int]) -> WrittenChunks | None:
        """Look up the receipts of these predicted chunks, or return None if a run can have none."""
        step, count = self.predicting_step(run), run.observation.accepted.chunks
        if run.provisional and all(0 <= index < count for index in wanted):
            return None
        chunks = self._predicted_chunks(step.plan)
        for index in wanted:
            if not 0 <= index < len(chunks):
                raise NotFoundError(f"Run {run.id} has chunks 0 to {count - 1}, not {index}.")
        units = {unit for index in wanted for unit in chunks.units(index)}
        keys = {receipt_key(run.id, step.name, unit): unit for unit in sorted(units)}
        entries = get_all(self.catalog, list(keys))
        refs = [decode(Receipt, entry.value).index for entry in entries.values()]
        indices = map_reads(self.store, self._chunk_index, refs)
        by_unit = {keys[key]: index for key, index in zip(entries, indices, strict=True)}
        source = cache(partial(open_source, self.store, step.observation))
        return WrittenChunks(self.store, chunks, by_unit, lambda index: source().sampling(index))

    def verify(self, run: Run) -> list[str]:
        """Read every result back, and check the counts. Returns a sentence for each problem."""
        found = {step.name: list(self._verify(run, step)) for step in run.steps_ever}
        now = self.get(run.id)  # what was deleted or has expired meanwhile is not damaged
        for step in now.steps:
            if now.has_expired(step.name) and found.get(step.name):
                found[step.name] = list(self._verify(now, step))
        problems = [problem for each in found.values() for problem in each]
        return list(dict.fromkeys([*problems, *self._verify_own_objects(now)]))

    def _verify_own_objects(self, run: Run) -> Iterator[str]:
        """Read the plans, the workflow and whatever else a complete run's record names itself."""
        if run.state == "complete":
            own = (ref for ref in refs_in(run) if ref.key.startswith(folder(run.id)))
            found = {ref: damage_to(self.store, ref) for ref in dict.fromkeys(own)}
            named = set(refs_in(self.get(run.id))) if any(found.values()) else set()
            yield from (problem for ref, problem in found.items() if problem and ref in named)

    def _verify(self, run: Run, step: Step) -> Iterator[str]:
        try:
            manifest = self._manifest(run, step.name)
        except (ConflictError, DamagedError) as error:
            yield str(error)
            return
        if "visibilities" in step.makes and not run.has_expired(step.name):
            tally = sum((receipt.tally for _, receipt in self.receipts(run, step)), Tally())
            manifest = replace(manifest, counted=(tally,))
        for problem in count_mismatches(
            step, replace(manifest, accepted=step.observation.accepted)
        ):
            yield f"In the step {step.name}: {problem}" if len(run.all_steps) > 1 else problem
        if manifest.planes:
            yield from plane_problems(self.store, manifest.planes, dict(self.receipts(run, step)))
        yield from find_damage(self.store, self._artifacts(run, step, skip_damaged=True))
        if run.kind == "regroup" and run.state == "complete" and step is run.steps[-1]:
            yield from self._verify_copy(step.operation["copy_name"], step.operation["copy_id"])

    def _verify_copy(self, name: str, id: str) -> Iterator[str]:
        """Read a regrouping's copy, which is its real result, unless that has been deleted."""
        observations = Observations(self.catalog, self.store)
        try:
            yield from observations.find_damage(name, read_all=True, id=id)
        except (NotFoundError, ConflictError):
            return
        except DamagedError as error:
            yield str(error)

    def referenced_objects(self, run: Run) -> list[Ref]:
        """Return every object in a run's folder that its record leads to, the manifests last.

        This is the one rule for keeping things. A commit frees what is no longer reachable, a sweep
        deletes what never was, and deleting a run deletes all that is.
        """
        named = [ref for step in run.steps_ever for ref in self._artifacts(run, step)]
        if run.held:
            named += refs_in(decode(Manifest, read(self.store, run.held.manifest)))
        named += refs_in(run)
        return [ref for ref in dict.fromkeys(named) if ref.key.startswith(folder(run.id))]

    def needed_objects(self, run: Run) -> list[Ref]:
        """Add to `referenced_objects` what only the workflow names, if later steps may yet need it.

        Those need no rule for keeping them, since no run is swept before it has ended.
        """
        refs = self.referenced_objects(run)
        if run.state in ACTIVE:
            _, settings = msgspec.json.decode(read(self.store, run.workflow))
            named = refs_in(msgspec.json.decode(settings), is_described=True)
            refs += [ref for ref in named if ref.key.startswith(folder(run.id))]
        return list(dict.fromkeys(refs))

    def unsealed_chunks(self, run: Run) -> Iterator[list[StoredChunk]]:
        """Give the chunks of each unit that a regrouping has by now, which no table names yet."""
        step = run.step
        is_sorting = run.state in ACTIVE and run.kind == "regroup" and step.kind != "scatter"
        receipts = [receipt for _, receipt in self.receipts(run)] if is_sorting else []
        return (sorted_chunks(self.store, step.operation["copy_id"], each) for each in receipts)

    def _indices(self, run: Run, step: Step) -> list[Ref]:
        """List the index of each unit that has predicted chunks, or made a plane, in this step."""
        receipts = self.receipts(run, step) if {"visibilities", "planes"} & {*step.makes} else ()
        return [receipt.index for _, receipt in receipts if receipt.index]

    def _indexed(self, run: Run, indices: list[Ref], skip_damaged: bool) -> Iterator[Ref]:
        objects = plane_objects if run.agenda.planes else indexed_objects
        return objects(self.store, indices, skip_damaged)

    def _artifacts(self, run: Run, step: Step, skip_damaged: bool = False) -> Iterator[Ref]:
        """Yield a step's objects. With `skip_damaged`, a damaged index hides only its own."""
        if indices := self._indices(run, step):
            yield from self._indexed(run, indices, skip_damaged)
            yield from indices
        if step.manifest:
            manifest = self._manifest(run, step.name)
            yield from shares_objects(self.store, manifest.shares, skip_damaged)
            yield from refs_in(manifest)

    def stored_parts(self, id: str) -> list[str]:
        """List the keys of what workers have stored for a run, in folders below its documents."""
        return [key for key in self.store.keys(folder(id)) if "/" in key.removeprefix(folder(id))]

    def unswept(self) -> list[str]:
        """List the ended runs that may have left unreferenced objects in the store."""
        return [key.removeprefix("sweep/") for key in self.catalog.scan("sweep/")]

    def sweep(self, id: str) -> None:
        """Delete the objects of an ended run that its record does not refer to.

        The record can no longer change, so any process may do this. It notes the size of what
        is left, which the run's owner is charged for at the least.
        """
        run, version = self.versioned(id)
        if run.state in ACTIVE:
            raise ConflictError(f"Run {id} has not ended, so it cannot be swept.")
        try:
            named = {ref.key: ref.size for ref in self.referenced_objects(run)}
        except DamagedError:
            pass  # Without its manifest we cannot tell results from orphans, so we keep both.
        else:
            # A viewer may just now be writing a tile's zoom levels, under its key and a suffix.
            keys = self.store.keys(folder(id))
            orphans = (key for key in keys if not named.keys() & {key, key.rpartition(".")[0]})
            delete_many(self.store, orphans)
            # Its version tells `LateWrites` when the run was first swept.
            first = {f"runs/{id}": version, kept_key(id): ABSENT}
            self.catalog.commit(first, {kept_key(id): b"%d" % sum(named.values())})
        for step in run.steps if run.kind == "regroup" else ():  # only a predict's are read again
            delete_all(self.catalog, list(self.catalog.versions(f"predicted/{id}/{step.name}/")))
        self.catalog.commit({}, {}, [f"sweep/{id}"])

    def delete_objects(self, record: bytes) -> None:
        """Delete every stored object that the record of a deleted run leads to."""
        run = self.decode(record)
        # Indices go after their chunks, so that a try which is cut short can be continued.
        indices = [index for step in run.steps for index in self._indices(run, step)]
        chunks = list(self._indexed(run, indices, skip_damaged=True))
        for refs in (chunks, indices):
            delete_many(self.store, (ref.key for ref in refs))
        named = list(refs_in(run))
        with suppress(DamagedError):  # an earlier try has got as far as the manifests
            named += refs_in([self._manifest(run, s.name) for s in run.steps_ever if s.manifest])
        own = [ref.key for ref in named if ref.key.startswith(folder(run.id))]
        documents = {ref.key for ref in refs_in(run)}
        delete_many(self.store, (key for key in own if key not in documents))
        delete_many(self.store, (key for key in own if key in documents))

    def _read_predicted_chunks(self, ref: Ref) -> PredictedChunks:
        return PredictedChunks(Plan.decode(bytes(read(self.store, ref))))
