"""The rules that turn a run's figures into a verdict. journal/verdict.md has their trial."""

from collections.abc import Iterator
from typing import get_args

from skyfacet.api.schemas.quality import Comparison, Finding, Quality, Verdict
from skyfacet.data.warnings import Informing, RunWarning, Spoiling
from skyfacet.errors import BadInputError

# Each pair has the levels above which an image is doubtful, and poor.
_NOISE = 1.3, 2.0  # times the thermal noise
_NEGATIVE_PEAKS = 0.001, 0.1  # for each source
_SMEARING = 0.15, 1.0  # of the peaks. Resolved sources look the same, so it is never poor
_LOST = 0.5, 0.8  # of the samples, or of the gains
_OUTLIERS = 0.05, 0.2
_FLUX = 1.1, 1.25  # times too high or too low
_OFFSET = 0.2, 1.0  # beams

_FEW_NEGATIVE_PEAKS = 3  # are never worse than doubtful
_FEWEST_ANTENNAS = 8  # the gains of fewer are free to fit over a quarter of the data
_FEWEST_MATCHES, _LEAST_MATCHED = 3, 0.25  # and their share of those that are possible

_VERDICTS: tuple[Verdict, ...] = get_args(Verdict)
_OF_WARNINGS: dict[str, Verdict] = {
    **dict.fromkeys(get_args(Informing), "good"),
    **dict.fromkeys(get_args(Spoiling), "poor"),
}


def finding_of(warning: RunWarning) -> Finding:
    verdict = _OF_WARNINGS.get(warning.code, "doubtful")
    return Finding(code=warning.code, text=str(warning), verdict=verdict)


def require_comparable(stokes: str) -> None:
    if stokes.upper() != "I":
        raise BadInputError("A catalogue is compared only with Stokes I: leave out --compare-with.")


def judged(figures: Quality) -> Quality:
    """Return these figures and warnings, with their faults and their verdict."""
    found = [*_of_image(figures), *_of_data(figures)]
    found += _of_reference(figures.reference) if figures.reference else ()
    faults = [each for each in found if each.verdict != "good"]
    verdicts = (each.verdict for each in (*faults, *figures.warnings))
    worst = max(verdicts, key=_VERDICTS.index, default="good")
    return figures.model_copy(update={"faults": faults, "verdict": worst})


def _graded(code: str, figure: float, levels: tuple[float, float], text: str) -> Finding:
    return Finding(code=code, text=text, verdict=_VERDICTS[sum(figure > each for each in levels)])


def _of_image(figures: Quality) -> Iterator[Finding]:
    if ratio := figures.noise_over_thermal:
        yield _graded("noisy", ratio, _NOISE, f"The noise is {ratio:.2f} times the thermal noise.")
    else:
        text = "The thermal noise is not known, so the image's own cannot be judged."
        yield Finding(code="unmeasured", text=text, verdict="doubtful")
    if count := figures.negative_peaks:
        sources = max(figures.sources or 0, _FEW_NEGATIVE_PEAKS / _NEGATIVE_PEAKS[1])
        # Rings may put false sources beside a bright one, but say nothing of the rest of the image.
        rings = figures.negative_peaks_in_rings
        share = max((count - rings) / sources, min(count / sources, _NEGATIVE_PEAKS[1]))
        text = (
            f"Beside {figures.sources:,} sources, negative peaks pass 6 sigma in {count:,} places."
        )
        text += f" Of those, {rings:,} are in faint rings about bright sources." * bool(rings)
        yield _graded("negative_peaks", share, _NEGATIVE_PEAKS, text)
    if kept := figures.peak_over_total:
        text = f"Bright sources are smeared or resolved, with {kept:.0%} of their flux in the peak."
        yield _graded("low_peaks", 1 - kept, _SMEARING, text)


def _of_data(figures: Quality) -> Iterator[Finding]:
    if share := figures.flagged:
        yield _graded("flagged", share, _LOST, f"Of the samples, {share:.0%} are flagged.")
    if share := figures.gains_flagged:
        yield _graded("gains_flagged", share, _LOST, f"Of the gains, {share:.0%} are flagged.")
    if (figures.antennas or _FEWEST_ANTENNAS) < _FEWEST_ANTENNAS and not figures.reference:
        text = "With so few antennas, the gains may have changed the sky: give --compare-with."
        yield Finding(code="few_antennas", text=text, verdict="doubtful")
    if share := figures.outliers:
        yield _graded("outliers", share, _OUTLIERS, f"Of the samples, {share:.0%} are outliers.")


def _of_reference(found: Comparison) -> Iterator[Finding]:
    ratio, offset = found.flux_ratio, found.offset_beams
    is_few = found.matched < max(_FEWEST_MATCHES, _LEAST_MATCHED * found.possible)
    if is_few or ratio is None or offset is None:
        text = f"Only {found.matched:,} of {found.possible:,} sources match {found.catalogue}."
        yield Finding(code="unmatched", text=text, verdict="doubtful")
        return
    text = f"Fluxes are {ratio:.2f} times those of {found.catalogue}."
    yield _graded("flux_scale", max(ratio, 1 / ratio), _FLUX, text)
    text = f"Positions are {offset:.2f} beams from those of {found.catalogue}."
    yield _graded("offset", offset, _OFFSET, text)
