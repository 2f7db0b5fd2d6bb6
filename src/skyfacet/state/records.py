"""What the catalog holds, and under which keys.

leader                  Leader       its version fences every commit of the coordinator
lease                   Lease        rewritten by the leader's supervisor to show that it lives
format                  (number)     see `versions`
store                   (hex)        the store's identity: see `identity`
nodes/NAME              Node
stopped/NAME            (number)     the beat at which the node stopped cleanly
drains/NAME             Drain        the node is to be given no work
observations/NAME       Observation
chunks/ID/PAGE/INDEX    (a row of the chunk table) until its page is stored
chunks/ID/pages/PAGE    (empty)      the page has rows
chunks/ID/stored/PAGE   StoredPage   the page is full and in the store; the observation is open
chunks/ID/latest        (empty)      rewritten with each row, so that sealing misses none
chunks/ID/bytes/METER   (number)     the chunks' bytes that one meter has counted: see `meters`
models/ID               StoredImage
claims/ID               Claim        whose the model is, from its first tile on
runs/ID                 Run          with only its latest step
steps/ID/NUMBER         Step         each earlier step, which never changes
queue/ID                Ticket       exists exactly while the run is queued or running
live/ID                 Live         how a pass is going; not durable work, and no promise
predicted/ID/STEP/UNIT  Receipt
kept/ID                 (number)     the bytes that the sweep found an ended run to keep
sweep/ID                (empty)      the run has ended, and its orphans are yet to be deleted
index/...               (various)    totals and lists, which follow from the rest: see `index`
grants                  (empty)      see `room`
standing                Standing     how the cluster has been shared of late
users/NAME              User         see `users`
fences/NAME/SUBJECT     (a mark)     their versions fence a user's commands: see `fencing`
fence-ages              (numbers)    see `fences`
expired-fences          (a word)     and fences/NAME: see `earlier_nodes`
allowances/NAME         (a record)   what the user has committed lately: see `allowances`
intents/FOLDER          (empty)      a request is storing objects there: see `intents`
deleted/FOLDER          (empty)      see `deletion`, also for `used/` and `deletions`
trash/FOLDER            (a record)   that of a deleted thing, until its objects have gone
"""

import hashlib
import logging
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import lru_cache
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec

from skyfacet.catalog import Entry
from skyfacet.data.chunks import Tally
from skyfacet.data.merging import SourceFile
from skyfacet.data.planes import PlaneNames
from skyfacet.data.rejection import Rejection
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Direction, Pointing
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, UnreadableError
from skyfacet.state.artifacts import ArtifactKind
from skyfacet.state.cluster.rules import own_rules
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.store import Bytes, Ref

log = logging.getLogger(__name__)

_ROUNDING = 1e-12  # of a sum of shares

T = TypeVar("T")
RunState = Literal["queued", "running", "complete", "failed", "cancelled"]
ShownState = Literal["paused", RunState]
RunKind = Literal["invert", "predict", "solve", "selfcal", "regroup", "dynspec", "mosaic"]
Priority = Literal["low", "normal", "high", "urgent"]
WaitCause = Literal[
    "turn", "owner_limit", "memory", "nodes", "room", "ingest", "plan", "lost_object", "quarantine"
]

THIN_DIRTY = "thin-dirty"
"""The name of the dirty image of thinned data."""

BATCH = "batch"
"""The kind of step that images a part of an ingest. Its image goes when the run ends."""

PIECES = "pieces"
"""The kind of step that writes the scratch from which planes are made."""

EARLIER = "earlier-"
"""What is put before the name of a step that was finished before its run began again.

If that happens to one name a second time, it is `earlier-2-NAME`, and so on."""

NEARLY_COMPLETE = 0.999
"""The most progress that a run reports before it is complete."""

LISTED_PLANES = 256
"""The most planes of a cube whose images are listed one by one in its status."""

VISIBILITY_BYTES = 8
"""The bytes that a predicted visibility counts for against a quota."""


@dataclass(frozen=True)
class Leader:
    """The catalog's record of which node leads the cluster, and in which epoch."""

    epoch: int
    node: str
    engine: str  # host:port of this epoch's Ray head
    session: int = 0  # the epoch of the last cold start. Raylets and workers last as long as this.
    redis: str | None = None  # host:port of the Redis that holds the head's state
    deposed: str | None = None  # the previous leader, if it fell silent
    build: str = ""  # of its software, and so of every worker


@dataclass(frozen=True)
class Lease:
    """The leader's lease, which it rewrites regularly to show that it is alive."""

    beat: int = 0  # goes up by one about every second, whoever leads: the cluster's own clock
    released: bool = False  # the leader has stood down, so nobody need wait for it
    standbys: tuple[str, ...] = ()  # the nodes that are to replicate the head's state
    build: str = ""  # that the next leader should have


@dataclass(frozen=True)
class Roster:
    """The workers that the coordinator wants on one node. The node's supervisor kills any other."""

    epoch: int  # of the coordinator that wrote this
    fence: int  # likewise
    serial: int  # of the latest worker that it had named. This says nothing of later ones.
    workers: dict[str, str]  # the id of each one's raylet, by the worker's name


@dataclass(frozen=True)
class Node:
    """A node's report of itself: its address, cores, memory and health."""

    name: str
    host: str
    pid: int  # of the supervisor
    cores: int  # one gridder for each
    gridder_memory: int  # the cap on each gridder, bytes
    facet_memory: int  # the cap on the node's facet worker, bytes
    url: str | None  # of its HTTP API
    seen: float  # Unix time of its last report, by its own clock: see `nodes.cluster_time`
    epoch: int = 0  # of the engine that it has joined
    beat: int = 0  # of the lease, when it last reported
    workers: int = 0  # gridder and facet worker processes now running
    memory_kills: int = 0  # workers that this supervisor has killed for passing their cap
    overflowed: int = 0  # the process id of the last facet worker among them
    may_lead: bool = True
    has_redis: bool = False
    standby: bool = False  # it does not lead, and has a copy of the state of its epoch's head
    reaches_store: bool = True
    gridder_resident: int = 0  # bytes that its largest gridder holds
    facet_resident: int = 0  # and its facet worker
    memory: int = 0  # of the machine, bytes
    memory_available: int = 0
    load: float = 0.0  # of the machine, over the last minute
    lateness: float = 0.0  # the seconds by which its supervisor's threads usually oversleep
    failed_starts: int = 0  # workers that it awaits, whose processes died while they were starting
    rack: str | None = None
    build: str = ""  # see `builds`
    format: int = FORMAT_VERSION  # that it stores
    crashed: tuple[int, ...] = ()  # the process ids of the workers that have lately crashed
    router: str | None = None  # the `host:port` at which other machines call its workers
    store_is_slow: bool = False  # some recent check of it was slow, whether or not that failed
    trouble: str = ""  # a sentence, if its supervisor finds it unfit for work
    stalled: bool = False  # its supervisor stands still, so the rest of this report is old

    @property
    def can_work(self) -> bool:
        return bool(self.cores) and self.reaches_store


@dataclass(frozen=True)
class Drain:
    """The progress of taking a node out of work."""

    vacated: bool = False  # the node holds no unit and no facet, and no coordinator will use it
    stand_down: int | None = None  # the fence of a coordinator there that has saved every run


@dataclass(frozen=True)
class SimulationSpec:
    """The preset, seed and options from which a simulated observation can be generated again."""

    preset: str
    seed: int
    options: dict[str, float] = field(default_factory=dict)


@dataclass(frozen=True)
class Turning:
    """How a view turns an observation of Q or U to the sky's frame: see `data.parallactic`."""

    partner: str  # the name of the member that has the other of the two
    aim: Direction  # of the antennas
    offsets: tuple[tuple[int, int], ...] = ()
    """Ascending indices of chunks, each with what is added from there on to give the partner's."""
    north: Direction | None = None  # whose north the angles run from. In format 4 it was `aim`'s


@dataclass(frozen=True)
class CopiedFiles:
    """What a regrouped copy keeps of the files that its samples were ingested from."""

    count: int = 0  # none if its chunks were pushed or simulated
    only: SourceFile | None = None  # if there is just one, since a copy mixes the rows of several


@dataclass(frozen=True)
class Observation:
    """The catalog's record of an observation: its owner, state, pointing and accepted totals."""

    name: str
    id: str
    owner: str
    pointing: Pointing
    fingerprint: str  # of the source: an ingest may be resumed only from the same one
    state: Literal["open", "sealed"] = "open"
    table: Ref | None = None  # each chunk's footprint and checksums; set by sealing
    accepted: Tally = field(default_factory=Tally)  # set by sealing
    recipe: SimulationSpec | None = None
    streamed: bool = False  # chunks are generated from the recipe when wanted, and not stored
    contents: Ref | None = None  # the encoded Contents, which may be too large for the catalog
    members: tuple["Observation", ...] = ()  # if it is a run's view of these: see `views`
    selection: Selection = EVERYTHING  # of a view, whose `table` says which chunks it touches
    created: float | None = field(default=None, compare=False)  # Unix time; set again by sealing
    chunk_bytes: int = 0  # in the store, for a quota; set by sealing
    senders: int = 0  # that must each declare their files, if it comes from files: see `senders`
    made_by: str | None = None  # the run that writes its chunks, if it is a regrouped copy
    copy_of: str | None = None  # and the id of the observation that its samples first came in
    copied_files: CopiedFiles | None = None  # and their files, unless format 4 made the copy
    digest: str = ""  # of every chunk that was sent to it; set by sealing
    is_metered: bool = False  # meters have counted all its chunks, as they have since format 4
    is_batch: bool = False  # it is only some of the chunks, with a table that its run keeps
    turnings: dict[str, Turning] = field(default_factory=dict, hash=False)  # by a view's members

    @property
    def originals(self) -> tuple["Observation", ...]:
        """The observations that a view selects from, or else this one alone."""
        return self.members or (self,)


@dataclass(frozen=True)
class StoredPage:
    """A stored page of an observation's chunk table, with the totals of its chunks."""

    ref: Ref
    tally: Tally
    chunk_bytes: int
    has_spare: bool = False  # an earlier version stored no spare copy


@dataclass(frozen=True)
class ModelClaim:
    """The record of who owns a model's id."""

    owner: str
    created: float | None = None


@dataclass(frozen=True)
class Checkpoint:
    """The record of a facet's checkpoint: its stored copies, and how much work it holds."""

    copies: tuple[Ref, ...]  # all alike; those found damaged are left out
    units: int  # in its ledger
    done: float  # their share of the pass's cost


@dataclass(frozen=True)
class Step:
    """One operation of a run. Its manifest and statistics are added once, when it finishes."""

    name: str  # its own within the run, and that of its product
    kind: str
    observation: Observation
    plan: Ref
    operation: dict[str, Any]  # see `operations.describe`
    makes: tuple[ArtifactKind, ...] = ()
    inputs: dict[str, str] = field(default_factory=dict)  # the earlier steps that it reads, by role
    share: float = 1.0  # of the run's progress
    series: str = ""  # the cycle that it belongs to, if any
    thin: bool = False  # its observation is a sample of the run's
    reads_data: bool = True
    reads_visibilities: bool = True  # and not only their weights and coordinates
    caches_tiles: bool = False  # a later step reads its tiles on the facet workers
    receipted_bytes: int = 0  # of its result, if the parts with receipts outlast a cancellation
    manifest: Ref | None = None
    planes: int = 1  # of its image
    statistics: dict[str, float] = field(default_factory=dict)
    rejection: Rejection | None = None  # of outliers, if it has any


class Forecast(NamedTuple):
    """A step that a run is expected to take later, shown to users but never acted on.

    It is for display, and nothing is decided by it.
    """

    name: str
    kind: str
    share: float
    series: str
    thin: bool


@dataclass(frozen=True)
class AbandonedSteps:
    """The steps that a run had finished when an upgrade or a restore made it begin again.

    Nothing builds on them, but their results stay readable, as `earlier-NAME`. Those of a run that
    is made in parts are only drafts and scratch, and are dropped.
    """

    count: int = 0  # their records come before those of the run's present steps
    steps: tuple[Step, ...] = ()  # read from those records, and not stored here
    expired: tuple[Ref, ...] = ()  # those of them whose images have been deleted
    held_bytes: int = 0
    lost: tuple[int, ...] = ()  # the numbers of those that a restored store lacks: they are dropped


@dataclass(frozen=True)
class Agenda:
    """The steps that a run's workflow has chosen so far, and a forecast of the rest."""

    steps: tuple[Step, ...]  # those that have finished, and then the one under way, if any
    done: int = 0  # how many have finished
    forecast: tuple[Forecast, ...] = ()
    discarded: tuple[str, ...] = ()  # steps that diverged, or did not improve the image
    expired: tuple[str, ...] = ()  # steps whose images are kept no longer
    aliases: dict[str, str] = field(default_factory=dict)  # such as `model`, for the latest one
    warnings: tuple[RunWarning, ...] = ()
    held_bytes: int = 0  # what the finished steps count for against a quota
    abandoned: AbandonedSteps = AbandonedSteps()
    planes: PlaneNames | None = None  # if the run makes a cube
    awaited_bytes: int | None = None
    """If the step under way only waits for an ingest: the bytes of chunks that must have been
    accepted for there to be another batch, or 0 if nothing but the seal will do."""
    step_bytes: int = 0  # of the result of the step under way, and of the run's scratch
    side_bytes: int = 0  # that its units need beyond those, as they have shown: see `SideRoom`
    scattered_bytes: int = 0  # of that scratch, which the finished steps have written
    scattering_bytes: int = 0  # and which the step under way writes
    filled: float | None = None  # the share of that step's `receipted_bytes` that has receipts

    @property
    def needed_bytes(self) -> int:
        """The room in the store without which the step under way cannot end."""
        return self.held_bytes + self.step_bytes + self.side_bytes

    @property
    def step_number(self) -> int:
        """The number of the step under way, among all that the run has ever taken."""
        return self.abandoned.count + self.done


@dataclass(frozen=True)
class HeldResult:
    """The result of the step under way, which cannot end until a spare plan has been sought.

    Whether there is room for one decides whether the result is kept, or is made again.
    """

    manifest: Ref
    statistics: dict[str, float]
    order: Ref | None  # for that plan, until the run's workflow has the answer


@dataclass(frozen=True)
class Provenance:
    """The software version, settings and inputs of a run, which its output files carry."""

    version: str = ""  # of the software that accepted it
    settings: dict[str, Any] = field(default_factory=dict)  # the request, as JSON
    inputs: dict[str, str] = field(default_factory=dict)  # each one's name, and its fingerprint


@dataclass(frozen=True)
class Run:
    """The catalog's record of a run: its request, state, steps and checkpoints."""

    id: str
    owner: str
    kind: RunKind
    observation: Observation  # as sealed; or if the run follows its ingest, as far as it has come
    checkpoint_seconds: float
    workflow: Ref  # see `workflows.workflow_of`
    agenda: Agenda
    submitted: float = 0.0  # Unix times, for display
    provenance: Provenance = field(default_factory=Provenance)
    state: RunState = "queued"
    priority: Priority = "normal"
    paused: bool = False
    stored_bytes: int = 0  # what its results count for against a quota, from submission on
    receipts: int = 0  # that it may put in the catalog, or has left there; likewise
    progress: float = 0.0  # committed work only; 1 only when complete
    checkpoints: dict[int, Checkpoint] = field(default_factory=dict)  # of `step`, by facet
    started: float | None = None
    finished: float | None = None
    error: str | None = None
    warnings: tuple[RunWarning, ...] = ()
    lost_progress: float = 0.0  # the part of `progress` whose saved work must be done again
    statistics: dict[str, float] = field(default_factory=dict)  # timings and peak memory, of `step`
    off_grid: int | None = None  # from the manifest, so that a status never needs the store
    dishes: dict[str, float] = field(default_factory=dict)  # metres, by the observations' ids
    format: int = 0  # of the version that planned it. Those before format 4 did not say.
    rules: str = ""  # likewise: see `rules`. Those before format 5 did not say.
    provisional: bool = False  # its workflow and plans are of a sample, and are never carried out
    held: HeldResult | None = None
    accepted_by: tuple[tuple[int, ...], ...] = ()  # the workers: see `admission.clusters`
    lacks_objects: bool = False  # its record was restored, and names what it has since deleted
    beginnings: int = 0  # how often it has begun again
    lacks_scratch: bool = False  # some has been found lost, and it has yet to be written again
    room_bytes: int | None = None  # that it has been granted in the store, if not `stored_bytes`
    padding: float | None = None  # what it stores besides, for each byte of that, if known
    clearings: int = 0  # how often its orphans have been freed, which voids all earlier passes
    drops_batches: bool = False  # since the ingest that it follows needs their room
    foreseen_scratch: tuple[int, float] | None = None
    """If it waits for a seal to make a cube: the bytes of scratch that it expects to need in any
    case, and for each byte that is ingested. It is granted those as the chunks arrive."""
    ingested_at_refusal: tuple[int, float] | None = None
    """If another ingest has lacked its room: the bytes that its own had then, and the time."""
    in_step_with: tuple[str, ...] = ()  # owners whose other ingests have been seen to hold it up

    @property
    def shown_state(self) -> ShownState:
        return "paused" if self.paused else self.state

    def is_at_work(self, live: "LivePassProgress | None") -> bool:
        """Return whether a pass is under way. One that has just begun has said nothing yet."""
        return live.is_under_way if live else self.state == "running"

    @property
    def steps(self) -> tuple[Step, ...]:
        return self.agenda.steps

    @property
    def steps_ever(self) -> tuple[Step, ...]:
        """The steps that the run has abandoned, followed by its present ones."""
        return *self.agenda.abandoned.steps, *self.steps

    @property
    def steps_done(self) -> int:
        return self.agenda.done

    @property
    def step(self) -> Step:
        """The step that is under way, or the last step if the run has ended."""
        return self.agenda.steps[-1]

    @property
    def all_steps(self) -> list[Step | Forecast]:
        """The run's steps so far, followed by those that are forecast."""
        return [*self.steps, *self.agenda.forecast]

    @property
    def accepted_steps(self) -> list[Step]:
        """The steps that have finished, and have not been discarded for diverging."""
        finished = self.steps[: self.steps_done]
        return [each for each in finished if each.name not in self.agenda.discarded]

    @property
    def step_progress(self) -> float:
        """The fraction of the current step that has been saved durably."""
        if self.step.manifest:
            return 1.0
        return max(self.saved_progress - self.overall_progress(0), 0) / (self.step.share or 1)

    @property
    def saved_progress(self) -> float:
        return self.progress - self.lost_progress

    @property
    def reported_progress(self) -> float | None:
        """The run's progress, or None while part of what was reported must be done again."""
        return None if self.progress_to_regain > _ROUNDING else self.progress

    @property
    def progress_to_regain(self) -> float:
        return self.progress if self.must_begin_again else self.lost_progress

    @property
    def must_begin_again(self) -> bool:
        """Whether it has yet to end, and gives up its objects or follows another version's rules.

        A predict, a regrouping and the batches of an ingest have one right answer, so they go on.
        """
        is_plain = self.kind == "invert" and not (self.cleans or self.is_made_in_parts)
        is_in_batches = is_plain and (self.awaits_ingest or self.has_batches)
        has_rules = not is_in_batches and self.kind not in ("predict", "regroup")
        is_unchecked = self.is_unchecked and self.format == 4 and not self.progress
        is_outdated = (
            self.lacks_objects
            or self.drops_batches
            or is_unchecked
            or (has_rules and self.rules != own_rules())
        )
        return self.state in ("queued", "running") and is_outdated

    @property
    def is_unchecked(self) -> bool:
        """Whether it is an earlier version's predict, which a worker checks before it completes."""
        return self.kind == "predict" and self.format <= 4 and bool(self.provenance.settings)

    @property
    def has_batches(self) -> bool:
        """Whether it has begun to image an ingest in batches."""
        return self.steps[0].kind == BATCH

    @property
    def is_made_in_parts(self) -> bool:
        """Whether it makes planes, dumps or the tiles of a mosaic, each as a task by itself."""
        return self.kind in ("dynspec", "mosaic") or self.agenda.planes is not None

    @property
    def lacks_plan(self) -> bool:
        """Whether a worker must plan before it can go on: see `admission.planning`."""
        return self.provisional or self.must_begin_again or self.awaits_ingest or bool(self.held)

    @property
    def awaits_ingest(self) -> bool:
        """Whether it has done all that it can until more chunks arrive, or they are sealed."""
        return self.agenda.awaited_bytes is not None

    @property
    def cleans(self) -> bool:
        return self.all_steps[-1].kind == "restored"

    @property
    def products(self) -> list[str]:
        """The names of the run's images that can be read.

        Each plane but an image's first is named NAME:PLANE. A cube's are listed once the run is
        complete, unless there are very many.
        """
        if names := self.agenda.planes:
            is_listed = self.state == "complete" and names.count <= LISTED_PLANES
            return list(map(names.name, names.images())) if is_listed else []
        kept = (each for each in self.finished_with("image") if not self.has_expired(each.name))
        return [f"{s.name}:{plane}" if plane else s.name for s in kept for plane in range(s.planes)]

    def finished_with(self, artifact: ArtifactKind) -> list[Step]:
        """Return the steps that have finished, and have made this kind of artifact."""
        finished = *self.agenda.abandoned.steps, *self.steps[: self.steps_done]
        return [each for each in finished if artifact in each.makes]

    def has_expired(self, step: str) -> bool:
        """Return whether the image of the step of this name has been deleted."""
        if step.startswith(EARLIER):
            return self.result_of(step) in self.agenda.abandoned.expired
        return step in self.agenda.expired

    def resolve_product(self, name: str) -> str:
        """Resolve a product's name, which may be an alias, to the name of a step.

        In a predict or a solve, the general names mean the latest step, unless a step has one.
        """
        if self.kind in ("predict", "solve"):
            is_step = any(each.name == name for each in self.all_steps)
            general = ("image", "gains", "residual") if self.kind == "solve" else ("image",)
            return self.step.name if name in general and not is_step else name
        step, colon, plane = name.partition(":")
        return self.agenda.aliases.get(step, step) + colon + plane

    def overall_progress(self, part: float) -> float:
        """Return the whole run's progress, from 0 to 1, when `part` of the current step is done."""
        kept = (each for each in self.steps[:-1] if each.kind != PIECES or not self.lacks_scratch)
        return sum(step.share for step in kept) + part * self.step.share

    def result_of(self, step: str | None) -> Ref | None:
        """Return the manifest of the step of this name, if it has finished."""
        return next((each.manifest for each in self.steps_ever if each.name == step), None)


@dataclass(frozen=True)
class QueueEntry:
    """A run's entry in the queue, with all that scheduling needs, so one scan covers every run."""

    owner: str = ""
    priority: Priority = "normal"
    paused: bool = False
    needs: tuple[str, ...] | None = None  # store folders; None if the ticket is unreadable
    effort: float | None = None  # estimated core-seconds, of all its steps; likewise
    accepted: int = 0  # the version that the ticket first had, once it has been rewritten
    only_waits: bool = False  # it has its plan and has never started, so it needs no attention


@dataclass(frozen=True)
class QueueState:
    """The state of the queue: each user's recent use of the cluster, and the waiting
    runs in order.
    """

    use: dict[str, float] = field(default_factory=dict)  # by owner: core-seconds, which fade
    waiting: tuple[str, ...] = ()  # runs, in the order that they would start
    set_aside: dict[str, str] = field(default_factory=dict)  # sick nodes, each with the reason
    failed_steps: dict[str, tuple[str, ...]] = field(default_factory=dict)  # see `LeaderFailures`
    gives_way: int | None = None  # the fence of a coordinator that wants another to try those


@dataclass(frozen=True)
class LivePassProgress:
    """The live progress of a run's current pass, which is not durable."""

    streamed: float  # share of the run that is done or in workers' memory; a fault may lower it
    rate: float  # visibilities/s over the last few seconds
    gridded: int  # visibilities so far in this epoch, replays included
    waiting_for: str  # what holds the pass back, in a few words
    updated: float
    placement: dict[str, list[int]] = field(default_factory=dict)  # node name -> its facets
    facets_streamed: tuple[float, ...] = ()  # invert: the share of the pass that each facet holds
    sample_streamed: bytes = b""  # a bit for each chunk of `Plan.sample`
    cache_read_bytes: int = 0  # of chunks that this pass has found in the nodes' caches
    store_read_bytes: int = 0  # and of those that it has read from the store
    is_under_way: bool = False  # whether a pass said this, and so may have work to save
    cause: WaitCause = "turn"  # of the wait, if no pass is under way
    seconds_left: float | None = None  # of the whole run, at the pass's recent pace
    stalled_seconds: int = 0  # since the pass last advanced, once that is longer than it should be

    def of(self, run: Run) -> "LivePassProgress":
        """Return this progress as users see it, saying so if the run is paused and at rest.

        Only the record says whether a run is paused, so the two agree.
        """
        at_rest = run.paused and not self.is_under_way
        return replace(self, waiting_for="its owner to resume it") if at_rest else self


def encode(record: object) -> bytes:
    """Encode a record as JSON, or raise `BadInputError` if it could not be decoded again.

    JSON has no infinity or NaN, and dataclasses do not check their fields. Every record is
    therefore decoded once here, so that nothing is ever stored that would fail each of its readers.
    """
    try:
        data = msgspec.json.encode(record, enc_hook=_to_json)
        msgspec.json.decode(data, type=type(record), dec_hook=_from_json)
    except (msgspec.MsgspecError, ValueError) as error:
        raise BadInputError(
            f"A value is not finite or not valid, so it cannot be stored ({error}): "
            "check the data and the options for extreme values."
        ) from error
    return data


def decode(kind: type[T], data: Bytes) -> T:
    """Decode a record of this type, or raise `UnreadableError`."""
    try:
        return msgspec.json.decode(data, type=kind, dec_hook=_from_json)
    except (msgspec.MsgspecError, ValueError) as error:
        raise UnreadableError(
            f"A stored record cannot be read ({error}): use the version of Skyfacet that wrote "
            "it, or cancel or delete what it describes."
        ) from error


def decode_readable_entries(
    entries: Mapping[str, Entry], decoder: Callable[[bytes], T]
) -> dict[str, T]:
    """Decode catalog entries, by key. Any that cannot be read is logged and left out.

    Every loop over many records uses this, so that one bad record cannot stop it.
    """
    records = {}
    for key, entry in entries.items():
        try:
            records[key] = decoder(entry.value)
        except UnreadableError as error:
            _report_unreadable(key, entry.version, str(error))
    return records


@lru_cache(maxsize=1024)  # so that a loop which polls logs each version of a record only once
def _report_unreadable(key: str, version: int, reason: str) -> None:
    log.error("Skipping version %d of %s in the catalog. %s", version, key, reason)


def _to_json(value: object) -> str | tuple[str, str]:
    if isinstance(value, RunWarning):
        return value.stored
    if not isinstance(value, Fraction):
        raise NotImplementedError(type(value))
    return str(value)


def _from_json(kind: type, stored: Any) -> Fraction | RunWarning:
    return RunWarning.from_stored(stored) if kind is RunWarning else Fraction(stored)


def derived_id(data: bytes) -> str:
    """Return an id for these bytes. A user may choose them, so the hash is cryptographic."""
    return hashlib.sha256(data).hexdigest()[:32]
