"""A second model, which lacks the faint lines that a solve has found, for `--subtract`.

A model of all the channels holds each line's mean, as the run's image should. Subtracting that
would take it from the line. See journal/line-science.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from skyfacet.data.contents import HIGHEST_FREQUENCY
from skyfacet.data.warnings import RunWarning
from skyfacet.operations import Invert
from skyfacet.operations.base import Dataset, Operation
from skyfacet.operations.contrast import Contrast
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.safeguards import Figures
from skyfacet.science.calibration.selfcal import CONTINUUM
from skyfacet.science.transients.faint_flares import CLEAR
from skyfacet.science.transients.faint_lines import latest_lines, spans_of
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.candidate import gains_of
from skyfacet.workflows.clean import Cleaner
from skyfacet.workflows.forecast import label_of
from skyfacet.workflows.selfcal.attempt import Attempt
from skyfacet.workflows.selfcal.imaging import Imager

HAS_FAINT_LINES = RunWarning(
    "faint_lines",
    "The sky seems to have faint spectral lines. The image and the model have their mean flux, "
    f"so --subtract takes the product {CONTINUUM}, which was fitted without their channels.",
)
_ROUNDS = 2  # each of which reads the data once
_TRIALS = 2  # reads, that tell whether some channels hold a line


@dataclass(frozen=True)
class _LinelessCleaner(Cleaner[Attempt]):
    lines: tuple[Span, ...]

    def run(
        self, candidate: Attempt, name: str, operation: Operation, data: Dataset, series: str = ""
    ) -> Attempt:
        if isinstance(operation, Invert):
            operation = replace(operation, lines=self.lines)
        return super().run(candidate, name, operation, data, series)


def with_suspects_tested(imager: Imager, attempt: Attempt) -> Attempt:
    """Test any suspected lines on a large array's sample now, which spares a second restoring."""
    if not (imager.reads_once(attempt) and _suspects(imager)):
        return attempt
    attempt = imager.ready_to_clean(attempt, None)
    return replace(attempt, suspected=(attempt.residual, _lines_among_suspects(imager, attempt)))


def with_continuum(imager: Imager, restored: Attempt) -> Attempt:
    """Go on cleaning without the channels of any lines, and keep only that model of it."""
    settings, history, lines = imager.settings, imager.history, _known_lines(imager)
    residual, found = restored.suspected or (None, ())
    is_tested = residual is restored.residual
    if not ((lines or (found if is_tested else _suspects(imager))) and _is_wanted(imager)):
        return restored
    image = restored.last
    history.rename(image, "early-image")  # a run ends with its image
    lines += found if is_tested else _lines_among_suspects(imager, restored)
    side = replace(restored, gains=gains_of(restored.residual))
    beside = _continuum(_LinelessCleaner(settings, history, lines), side) if lines else ()
    restored = replace(restored, steps=restored.steps[:-1], beside=beside)
    restored = restored.warn(HAS_FAINT_LINES) if beside else restored
    return Cleaner[Attempt](settings, history).run(restored, "image", image.operation, image.data)


def _is_wanted(imager: Imager) -> bool:
    return (imager.settings.compares or not imager.settings.stages) and imager.may_read(_ROUNDS)


def _known_lines(imager: Imager) -> tuple[Span, ...]:
    found = (each.statistics for each in imager.history.outcomes)
    return latest_lines(found, imager.settings.inherited_lines)


def _lines_among_suspects(imager: Imager, attempt: Attempt) -> tuple[Span, ...]:
    suspects, side = _suspects(imager), replace(attempt, gains=gains_of(attempt.residual))
    is_line = suspects and _hold_a_line(imager, side, suspects, _known_lines(imager))
    return suspects if is_line else ()


def _continuum(cleaner: _LinelessCleaner, side: Attempt) -> tuple[StepOutcome, ...]:
    """Return the round that has made that model, unless it diverged."""
    settings, data = cleaner.settings, cleaner.settings.data
    density = side.density_of(side.residual)
    side = cleaner.make_psf(side, f"psf-{CONTINUUM}", data, side.gains, CONTINUUM, density)
    for place in range(_ROUNDS):
        side = cleaner.make_residual(side, f"residual-{CONTINUUM}-{place}", data, CONTINUUM)
        side = cleaner.minor_cycle(side, label_of(CONTINUUM, place), settings.cleaning, CONTINUUM)
    return () if cleaner.has_diverged(side, side.rounds[-_ROUNDS]) else (side.last,)


def _suspects(imager: Imager) -> tuple[Span, ...]:
    """Return the frequencies that the last solve found too loud, apart from the known lines."""
    has_reads = imager.may_read(_TRIALS + _ROUNDS)
    if not (imager.settings.follows_flares and has_reads and _is_wanted(imager)):
        return ()
    solve, lines = _last_refinement(imager), _known_lines(imager)
    spans = spans_of(solve.statistics if solve else imager.settings.inherited_figures, "suspect")
    return tuple(e for e in spans if not any(low < sum(e) / 2 < high for low, high in lines))


def _last_refinement(imager: Imager) -> StepOutcome | None:
    return next((e for e in imager.history.outcomes[::-1] if "change" in e.statistics), None)


def _hold_a_line(
    imager: Imager, side: Attempt, suspects: tuple[Span, ...], lines: tuple[Span, ...]
) -> bool:
    """Return whether the suspects' residual has a clear peak, which the channels beside them lack.

    More noise makes no peak, and an error of the model or of its spectrum makes one in both.
    """
    settings, solve = imager.settings, _last_refinement(imager)
    # The sample that showed them will do, unless the run has gone back to before its PSF.
    data = solve.data if solve and settings.reads_once and side.psf(solve.data) else settings.data

    def image_of(name: str, left_out: tuple[Span, ...]) -> StepOutcome:
        cleaner = _LinelessCleaner(settings, imager.history, left_out)
        imaging = replace(cleaner.imaging(side, data), may_be_empty=True)
        return cleaner.run(
            side, imager.history.unused(f"residual-{name}"), imaging, data, CONTINUUM
        ).last

    def measured(name: str, contrast: Contrast) -> Figures:
        cleaner = Cleaner[Attempt](settings, imager.history)
        return cleaner.run(
            side, imager.history.unused(name), contrast, data, CONTINUUM
        ).last.statistics

    own = image_of("suspects", _all_but(suspects))
    side = replace(side, beside=(own,))
    first = found = measured("contrast", Contrast(image=own.result))
    if first["highest"] > CLEAR * first["spread"]:
        wider = [(2 * low - high, 2 * high - low) for low, high in suspects]
        near = image_of("neighbours", _all_but(wider) + suspects + lines)
        side = replace(side, beside=(own, near))
        found = measured("contrast-2", Contrast(image=own.result, less=near.result))
    for each in side.beside:
        each.expired = True
    return found["highest"] > max(CLEAR * found["spread"], first["highest"] / 2)


def _all_but(spans: Sequence[Span]) -> tuple[Span, ...]:
    lows, highs = map(sorted, zip(*spans, strict=True))
    gaps = zip([0.0, *highs], [*lows, HIGHEST_FREQUENCY], strict=True)
    return tuple((low, high) for low, high in gaps if low < high)
