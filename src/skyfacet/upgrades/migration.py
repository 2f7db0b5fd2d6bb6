"""How what formats 2 to 6 stored is read as the present format.

Nothing that has finished is rewritten, so an upgrade cannot harm it, takes no time, and works as
well on a backup that is restored later. Each function here is given what any of these formats
stored, and makes up for what the earlier ones lack. A new field with a default needs none.

The one thing that an upgrade rewrites is a run that `must_begin_again`: see `admission.planning`.
"""

import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Pointing
from skyfacet.errors import MissingObjectError
from skyfacet.science.calibration import Flag, GainSolveSetup
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.cluster.rules import own_rules
from skyfacet.state.records import THIN_DIRTY, Agenda, Forecast, Run, Step, encode
from skyfacet.store import Store


def upgraded(run: Run) -> Run:
    """Return the record of a run of any format as this version would have written it."""
    return _with_rules_named(_with_request_renamed(run))


def _with_rules_named(run: Run) -> Run:
    """Let a plain invert of format 4 or before, which named no rules, go on under the present ones.

    One with gains, a model, --parang, another centre or imaging weights begins again, since those
    formats rounded what they changed.
    """
    if run.rules or run.kind != "invert" or run.cleans or run.is_made_in_parts:
        return run
    asked, data = run.provenance.settings, run.observation
    weighting = asked.get("weighting", {})
    is_weighted = weighting.get("taper") or weighting.get("scheme", "natural") != "natural"
    is_corrected = "gains" in run.provenance.inputs or asked.get("subtract")
    if is_weighted or is_corrected or data.turnings or data.selection.centre:
        return run
    return replace(run, rules=own_rules())


def _with_request_renamed(run: Run) -> Run:
    """Before format 4, a clean that was given `subtract` went on from that model."""
    settings = run.provenance.settings
    if run.format >= 4 or not (settings.get("cleaning") and settings.get("subtract")):
        return run
    renamed = settings | {"subtract": None, "continue_from": settings["subtract"]}
    return replace(run, provenance=replace(run.provenance, settings=renamed))


def with_sample_named(agenda: Agenda) -> Agenda:
    """Rename the dirty image of a sample, which format 2 called that of the data."""
    every: list[Step | Forecast] = [*agenda.abandoned.steps, *agenda.steps, *agenda.forecast]
    if not any(each.thin and each.name == "dirty" for each in every):
        return agenda
    if agenda.abandoned.count:  # so its present steps are of a later format
        steps = _steps_with_sample_named(agenda.abandoned.steps)
        return replace(agenda, abandoned=replace(agenda.abandoned, steps=steps))
    return replace(
        agenda,
        steps=_steps_with_sample_named(agenda.steps),
        forecast=tuple(each._replace(name=_sample(each.name)) for each in agenda.forecast),
        discarded=tuple(map(_sample, agenda.discarded)),
        expired=tuple(map(_sample, agenda.expired)),
        aliases={alias: _sample(name) for alias, name in agenda.aliases.items()},
    )


def _steps_with_sample_named(steps: Sequence[Step]) -> tuple[Step, ...]:
    return tuple(
        replace(
            step,
            name=_sample(step.name) if step.thin else step.name,
            inputs={role: _sample(name) for role, name in step.inputs.items()},
        )
        for step in steps
    )


def _sample(name: str) -> str:
    return THIN_DIRTY if name == "dirty" else name


def encodings(described: object) -> list[bytes]:
    """Encode a description of data as it is stored now, as 6f4d27a4, 513317c5, 61a1122a and
    111f88ec stored it, as it was before frequencies had frames, or dumps had lengths, and as
    30df955 stored it.
    """
    forms = [encode(described)]
    text = rb'(null|"(\\.|[^"\\])*")'
    since_format_5 = rb',"h5parms":\[(%b,?)*]|,"scaled_weights":false,"path":%b' % (text, text)
    since_format_5 += rb'|,"bits":0(?=})'
    since_format_4 = rb',"clock_offset":0\.0|,"gains(_digest)?":%b' % text
    for later in (rb',"dead_antennas":\[]', since_format_5, since_format_4):
        forms.append(re.sub(later, b"", forms[-1]))
    since_release = rb',"frame":.*?"mixed_dishes":\w+|,"column":("[^"]*"|null)|,"coverage":.*(?=}$)'
    measured = rb',"middles":[^}]*|,"pointing_spread":[^,]*|,"from_sigma":false,"left_out":\[]'
    for later in (measured, rb',"spectral_frame":"\w*"', rb',"interval":[^,}]+', since_release):
        forms.append(re.sub(later, b"", forms[-1]))
    return list(dict.fromkeys(forms))


def setup_of(store: Store, run: Run, gains: StoredGains) -> GainSolveSetup:
    """Return how a run solved, with the channels left out, which earlier versions did not note."""
    solving, solved = gains.solving, run.observation
    is_noted = solving.trimmed_windows and solving.whole_windows
    is_selected = solved.selection.has_conditions and not is_noted
    if is_selected or (len(solved.originals) > 1 and not solving.coverage):
        with suppress(MissingObjectError):  # the gains outlive their observation
            contents = [whole_source(store, each).contents for each in solved.originals]
            solving = solving.limited(contents, solved.selection) if is_selected else solving
            data = ((each, solved.selection) for each in contents)
            return solving if solving.coverage else solving.with_coverage(data)
    if is_selected and not solving.trimmed_windows:
        chose_windows = solved.selection.windows is not None or solved.selection.channels
        is_oldest = not solving.windows  # which came in with `unsolved_windows`
        windows_overlap = len(solving.bins) != len(solving.windows)  # bins are cut at every edge
        if (chose_windows and is_oldest) or (solved.selection.channels and windows_overlap):
            return replace(solving, unchecked=solved.selection)
    return solving


def shares_clock(run: Run, data: Pointing) -> bool:
    """Return whether the times of a run's gains are known to count as those of some data do.

    Format 4 kept a file's own times, and its offset reads as 0 like that of a file in UTC.
    """
    solved = [each.pointing for each in run.observation.originals]
    is_among = any((e.start, e.clock_offset) == (data.start, data.clock_offset) for e in solved)
    return is_among or all(bool(each.clock_offset) == bool(data.clock_offset) for each in solved)


def flag_overflowed_gains(solutions: NDArray[np.void]) -> None:
    """Flag a chain's gains that are not finite, or are 0, which format 2 could store as good."""
    lost = ~np.isfinite(solutions["gain"]) | (solutions["gain"] == 0)
    solutions[lost] = 0
    solutions["gain"][lost], solutions["flag"][lost] = 1, Flag.NOT_CONVERGED
