"""Gathering the figures of a cleaned image from its run's record, for a verdict."""

from skyfacet.api.schemas.quality import Quality
from skyfacet.api.verdict import finding_of, judged
from skyfacet.reporting.description import last_pass_of
from skyfacet.state.records import Run


def quality_of(run: Run) -> Quality | None:
    """Judge a complete run that has cleaned one image, or return None for any other."""
    if run.state != "complete" or run.step.kind != "restored" or run.agenda.planes:
        return None
    image, steps = run.step.statistics, {each.name: each for each in run.accepted_steps}
    residuals = (e.statistics for e in steps.values() if e.kind == "image" and not e.thin)
    # A delta, or a residual that is only copied, has the rest of its figures from the last read.
    read = {name: value for each in residuals for name, value in each.items()}
    last, gains = (steps.get(run.agenda.aliases.get(each, "")) for each in ("residual", "gains"))
    counts = counted.statistics if (counted := last_pass_of(run)) else read  # with the last gains
    thermal, noise = read.get("thermal_noise"), image.get("noise")
    level = max(noise or 0, image.get("rms", 0))
    has_one_sign = run.observation.pointing.stokes == "I"
    figures = Quality.model_validate(
        {
            "run": run.id,
            "warnings": list(map(finding_of, run.warnings)),
            "noise": noise,
            "thermal_noise": thermal,
            "noise_over_thermal": level / thermal if thermal else None,
            "dynamic_range": image.get("dynamic_range"),
            "sources": image.get("sources"),
            "negative_peaks": image.get("negative_peaks") if has_one_sign else None,
            "negative_peaks_in_rings": image.get("negative_peaks_in_rings", 0) * has_one_sign,
            "peak_over_total": image.get("peak_over_total"),
            "flagged": counts.get("flagged_samples_fraction", 0 if "sources" in image else None),
            "outliers": last.statistics.get("rejected_fraction", 0) if last else None,
            "antennas": gains.statistics.get("antennas") if gains else None,
            "gains_flagged": gains.statistics.get("flagged_fraction") if gains else None,
        }
    )
    return judged(figures)
