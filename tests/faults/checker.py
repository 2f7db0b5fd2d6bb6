"""Holds a history against each promise. Every check yields a sentence for each violation."""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from fractions import Fraction

import numpy as np

from skyfacet import reference
from skyfacet.state.chunks.format import decode_chunk
from tests.faults.history import (
    Blackout,
    Damage,
    Exchange,
    Fault,
    History,
    Objects,
    Planned,
    SavedWork,
    Trouble,
    suspensions,
)
from tests.faults.record import Record, index_in, succeeded
from tests.faults.witness import ROUNDING

TOLERANCE = 1e-6
ACTIVE = ("queued", "running")
Problems = Iterator[str]


@dataclass(frozen=True)
class Verdict:
    violations: dict[str, list[str]]  # by promise; empty if all were kept
    evidence: dict[str, int]  # how much there was to check
    faults: dict[str, int]  # by kind
    worst_errors: dict[str, float] = field(default_factory=dict)  # by kind of result


def check(history: History) -> Verdict:
    record = Record(history)
    violations = {
        promise: problems
        for promise, checks in PROMISES.items()
        if (problems := list(dict.fromkeys(line for each in checks for line in each(record))))
    }
    faults = Counter(fault.kind for fault in record.events(Fault))
    return Verdict(violations, _evidence(record), dict(sorted(faults.items())))


# 1. A completed image is right, with every chunk counted exactly once


def images_match_the_reference(record: Record) -> Problems:
    for run in record.runs_of("invert"):
        if (image := record.image(run)) is not None:
            request = record.runs[run]
            size, pixel = request["image"]["size"], request["image"]["pixel"]
            right = record.right_image(request["observation"], size, pixel)
            if (error := reference.error(image, right)) > TOLERANCE:
                yield f"The image of {run} is wrong by {error:.2g}."


def manifests_count_what_was_sent(record: Record) -> Problems:
    for run, request in record.runs.items():
        chunks = record.chunks(request["observation"])
        sent = {"chunks": len(chunks), "visibilities": sum(c.visibilities.size for c in chunks)}
        if request["kind"] == "invert":
            weight = sum(Fraction(chunk.weights.sum(dtype=float)) for chunk in chunks)
            sent["exact_weight_sum"] = str(weight)
        for manifest in record.answers(f"GET /runs/{run}/manifest"):
            counted = manifest.answer["counted"]
            if len(counted) != (request["options"]["facets"] if manifest.answer["image"] else 1):
                yield f"The manifest of {run} has {len(counted)} counts."
            for counts in (manifest.answer["accepted"], *counted):
                if not sent.items() <= counts.items():
                    yield f"{run} counted {counts}, but {sent} was sent."


# 2. Complete means durable, and a crashed run resumes


def complete_images_are_stored(record: Record) -> Problems:
    for seen in record.events(Objects):
        for manifest in record.answers(f"GET {seen.path}/manifest")[:1]:
            if missing := set(manifest.answer["image"]["tiles"]) - set(seen.checksums):
                yield f"{seen.path} was complete while the store lacked {len(missing)} tiles."


def complete_runs_can_be_read(record: Record) -> Problems:
    for run in record.runs:
        for verdict in record.answers(f"POST /runs/{run}/verify"):
            yield from (f"Verifying {run}: {problem}" for problem in verdict.answer["problems"])
    for run in record.runs_of("invert"):
        if record.outcome(run)["state"] == "complete" and record.image(run) is None:
            yield f"{run} is complete, but its image could not be read."
        for manifest in record.answers(f"GET /runs/{run}/manifest"):
            for tile in record.answers(f"GET /runs/{run}/tiles/#"):
                if tile.answer != manifest.answer["image"]["tiles"][index_in(tile)]:
                    yield f"{tile.path} does not have the checksum in its manifest."


def only_complete_runs_have_results(record: Record) -> Problems:
    for run in record.runs:
        results = record.answers(f"GET /runs/{run}/manifest", f"GET /runs/{run}/tiles/#")
        first = min((result.end for result in results), default=np.inf)
        for status in record.statuses(run):
            if status.start > first and (state := status.answer["state"]) != "complete":
                yield f"{run} gave out a result, and was then {state}."


def states_only_move_on(record: Record) -> Problems:
    for run in record.runs:
        passed: set[str] = set()
        for status, earlier in _after(record.statuses(run)):
            passed.update(each.answer["state"] for each in earlier)
            state = status.answer["state"]
            if later := passed - {state, *ACTIVE[: 1 if state == "queued" else 2]}:
                yield f"{run} was {later.pop()}, and then {state}."


def runs_resume_from_checkpoints(record: Record) -> Problems:
    """The coordinator that completes a run after a blackout must have read a checkpoint."""
    for run in _interrupted(record):
        outcome = record.outcome(run)
        if outcome["state"] == "complete" and not outcome["statistics"]["facets_restored"]:
            yield f"{run} had saved work, but started again from nothing."


# 3. A predicted chunk is whole and right, or absent


def predicted_chunks_are_right(record: Record) -> Problems:
    for run in record.runs_of("predict"):
        reads = record.answers(f"GET /runs/{run}/predicted/#")
        if not reads or (right := record.right_visibilities(run)) is None:
            continue
        sent = record.chunks(record.runs[run]["observation"])
        largest = max(np.abs(values).max() for values in right)
        first: dict[int, str] = {}
        for index, body in dict.fromkeys((index_in(each), each.answer) for each in reads):
            chunk = decode_chunk(record.body(body))
            if first.setdefault(index, body) != body:
                yield f"Chunk {index} of {run} changed after it had been read."
            if not np.array_equal(chunk.sampling.uvw, sent[index].sampling.uvw):
                yield f"Chunk {index} of {run} has another chunk's rows."
            elif not np.abs(chunk.visibilities - right[index]).max() <= TOLERANCE * largest:
                yield f"Chunk {index} of {run} is partial or wrong."
        if len(first) == len(right):
            got = [decode_chunk(record.body(first[i])).visibilities for i in sorted(first)]
            if (error := reference.error(np.vstack(got), np.vstack(right))) > TOLERANCE:
                yield f"The visibilities of {run} are wrong by {error:.2g}."


def predicted_chunks_stay(record: Record) -> Problems:
    for run in record.runs_of("predict"):
        listings = record.answers(f"GET /runs/{run}/predicted")
        reads = [each for each in record.attempts(f"GET /runs/{run}/predicted/#") if each.status]
        excuses = record.damaged_chunks(record.runs[run]["observation"])
        known: set[int] = set()
        for each, earlier in _after(sorted(listings + reads, key=lambda each: each.start)):
            for done in filter(succeeded, earlier):
                known.update(done.answer if isinstance(done.answer, list) else [index_in(done)])
            if isinstance(each.answer, list):
                if lost := known - set(each.answer):
                    yield f"{run} no longer lists the chunks {sorted(lost)}."
            elif each.status == 404 and index_in(each) in known:
                yield f"{each.path} was there, and then absent."
            elif each.status == 500 and not any(d.key in str(each.answer) for d in excuses):
                yield f"{each.path} is neither whole nor absent: {each.answer}"
        outcome = record.outcome(run)
        read = {index_in(each) for each in reads if each.status != 404}
        if outcome["state"] == "complete" and (lost := set(range(outcome["chunks"])) - read):
            yield f"{run} is complete without the chunks {sorted(lost)}."


# 4. What was accepted is never dropped


def acknowledged_chunks_are_stored(record: Record) -> Problems:
    for seen in record.events(Objects):
        folder, _, index = seen.path.rpartition("/")
        for put in record.answers(f"PUT {folder}/#"):
            if index_in(put) == int(index) and put.sent not in seen.checksums:
                yield f"{put.path} was acknowledged before the store held it."


def acknowledged_chunks_stay(record: Record) -> Problems:
    for name in record.observations:
        puts = record.acknowledged(name)
        for listing in record.answers(f"GET /observations/{name}/chunks"):
            due = {index_in(put) for put in puts if put.end < listing.start}
            if lost := due - set(listing.answer):
                yield f"{name} no longer lists the acknowledged chunks {sorted(lost)}."
        route = f"GET /observations/{name}/chunks/#"
        last = {index_in(each): each.answer for each in record.attempts(route)}
        excuses = record.damaged_chunks(name)
        for put in puts if last else ():
            answer = last.get(index_in(put), put.sent)
            if answer != put.sent and not any(each.key in str(answer) for each in excuses):
                yield f"{put.path} was acknowledged, but reads as {answer}."


def refusals_say_when_to_retry(record: Record) -> Problems:
    for each in record.events(Exchange):
        if each.status in (429, 503) and not each.retry_after:
            yield f"{each.method} {each.path} was refused with no time to retry."


def accepted_runs_stay(record: Record) -> Problems:
    for run in record.runs:
        if any(each.status == 404 for each in record.attempts(f"GET /runs/{run}")):
            yield f"{run} was accepted, and then unknown."


# 5. Progress never goes backwards, and never overstates


def progress_never_falls(record: Record) -> Problems:
    for run in record.runs:
        highest = 0.0
        for status, earlier in _after(record.statuses(run)):
            highest = max([highest, *(each.answer["progress"] or 0 for each in earlier)])
            progress, state = status.answer["progress"], status.answer["state"]
            if progress is None:
                spoilt = any(x.start < status.end for x in record.damage_to(f"runs/{run}/"))
                if not (spoilt and status.answer["lost_progress"]) or state == "complete":
                    yield f"{run} was {state}, and withheld its progress with no work lost."
                continue
            if status.answer["lost_progress"] > ROUNDING:
                yield f"{run} reported {progress:.3f}, of which it knew a part to be lost."
            if progress < highest:
                yield f"The progress of {run} fell from {highest:.3f} to {progress:.3f}."
            if progress > 1 or (progress == 1) != (state == "complete"):
                yield f"{run} was {state} with a progress of {progress}."


def progress_is_in_the_store(record: Record) -> Problems:
    for seen in _conclusive(record):
        if seen.saved + ROUNDING < seen.reported:
            yield f"{seen.run} reported {seen.reported:.3f} with {seen.saved:.3f} in the store."


# And once the faults stop, everything ends as it should


def runs_end_as_they_should(record: Record) -> Problems:
    for run, request in record.runs.items():
        state, error = record.outcome(run)["state"], record.outcome(run)["error"]
        damage = record.damaged_chunks(request["observation"])
        flipped = [each for each in damage if each.how == "flipped"]
        lasting = [each for each in damage if each.how != "withheld"]
        uncached = [each for each in lasting if not _read_from_cache(record, run, each)]
        submitted = record.attempts(f"PUT /runs/{run}")[0].start
        reads = record.attempts(f"GET /observations/{request['observation']}/chunks/#")
        unmended = any(each.status == 500 for each in reads)
        for warning in suspensions(record.outcome(run)["warnings"]):
            if not any(each.key in warning and each.how != "flipped" for each in damage):
                yield f"{run} was suspended: {warning}"
        if state in ACTIVE:
            yield f"{run} never ended: {record.outcome(run)['live']}"
        elif state == "cancelled" and not record.attempts(f"POST /runs/{run}/cancel"):
            yield f"{run} was cancelled, though nobody asked."
        elif state == "failed" and not any(each.key in error for each in flipped):
            yield f"{run} failed: {error}"
        elif state == "complete" and unmended and any(each.end < submitted for each in uncached):
            yield f"{run} completed, though one of its chunks was damaged before it began."


def users_meet_no_other_errors(record: Record) -> Problems:
    yield from (f"{each.user}: {each.problem}" for each in record.events(Trouble))
    for each in record.events(Exchange):
        if each.status == 500 and not isinstance(each.answer, dict):
            yield f"{each.method} {each.path} crashed on {each.node}."


PROMISES: dict[str, tuple[Callable[[Record], Problems], ...]] = {
    "right image": (images_match_the_reference, manifests_count_what_was_sent),
    "complete is durable": (
        complete_images_are_stored,
        complete_runs_can_be_read,
        only_complete_runs_have_results,
        states_only_move_on,
        runs_resume_from_checkpoints,
    ),
    "whole chunks": (predicted_chunks_are_right, predicted_chunks_stay),
    "nothing dropped": (
        acknowledged_chunks_are_stored,
        acknowledged_chunks_stay,
        refusals_say_when_to_retry,
        accepted_runs_stay,
    ),
    "honest progress": (progress_never_falls, progress_is_in_the_store),
    "runs end": (runs_end_as_they_should, users_meet_no_other_errors),
}


def _after(exchanges: list[Exchange]) -> Iterator[tuple[Exchange, list[Exchange]]]:
    """Each exchange, with those that ended before it began and were not given with an earlier one.

    Requests that overlap may be answered in either order, so only these may be compared.
    """
    by_end = deque(sorted(exchanges, key=lambda each: each.end))
    for exchange in exchanges:
        earlier = []
        while by_end and by_end[0].end < exchange.start:
            earlier.append(by_end.popleft())
        yield exchange, earlier


def _read_from_cache(record: Record, run: str, damage: Damage) -> bool:
    """Whether the run used a cache, which an earlier run could have filled before the damage.

    Its result is held to the bytes that were acknowledged all the same.
    """
    observation = record.runs[run]["observation"]
    readers = (each for each, sent in record.runs.items() if sent["observation"] == observation)
    filled = any(_may_have_begun(record, each, damage.end) for each in readers)
    return filled and record.outcome(run)["statistics"].get("cache_read_bytes", 0) > 0


def _may_have_begun(record: Record, run: str, moment: float) -> bool:
    """Whether the run was submitted before that moment, and was not seen in the queue after it."""
    queued = any(s.start > moment and s.answer["state"] == "queued" for s in record.statuses(run))
    return record.attempts(f"PUT /runs/{run}")[0].start < moment and not queued


def _active_after(record: Record, run: str, moment: float) -> bool:
    return any(s.start > moment and s.answer["state"] in ACTIVE for s in record.statuses(run))


def _conclusive(record: Record) -> Iterator[SavedWork]:
    """Checkpoints go once their run has ended, and the harness destroys some itself."""
    for seen in record.events(SavedWork):
        spoilt = any(each.start < seen.end for each in record.damage_to(f"runs/{seen.run}/"))
        if not spoilt and _active_after(record, seen.run, seen.end):
            yield seen


def _interrupted(record: Record) -> Iterator[str]:
    """The inverts that had reported progress before a blackout, and went on after it."""
    for run in record.runs_of("invert"):
        saved = min((s.end for s in record.statuses(run) if s.answer["progress"]), default=np.inf)
        if not record.damage_to(f"runs/{run}/") and any(
            saved < each.start and _active_after(record, run, each.end)
            for each in record.events(Blackout)
        ):
            yield run


def _waited_for_memory(record: Record, run: str) -> bool:
    """In the queue: one that is running also says so for a moment, whenever it loses a worker."""
    queued = (each.answer for each in record.statuses(run) if each.answer["state"] == "queued")
    lives = filter(None, (status["live"] for status in queued))
    return any(live["waiting_for"].startswith("memory") for live in lives)


def _evidence(record: Record) -> dict[str, int]:
    outcomes = list(map(record.outcome, record.runs))
    exchanges, faults = record.events(Exchange), record.events(Fault)
    return {
        "faults": len(faults),
        "faults during runs": sum(fault.runs > 0 for fault in faults),
        "requests": len(exchanges),
        "unanswered or refused": sum(each.status in (None, 429, 503) for each in exchanges),
        "chunks acknowledged": sum(len(record.acknowledged(name)) for name in record.observations),
        "predicted chunks read": sum(
            len(record.answers(f"GET /runs/{run}/predicted/#")) for run in record.runs
        ),
        "progress held against the store": len(list(_conclusive(record))),
        "inverts resumed after a blackout": len(list(_interrupted(record))),
        "runs resumed after a suspension": sum(
            each["state"] == "complete" and bool(suspensions(each["warnings"])) for each in outcomes
        ),
        "runs with more planes than slots": len(
            {each.run for each in record.events(Planned) if each.planes > each.slots}
        ),
        "runs that waited for memory": sum(_waited_for_memory(record, run) for run in record.runs),
        **Counter(sorted(f"{each['kind']}s {each['state']}" for each in outcomes)),
    }
