"""The command that cleans and calibrates in turn."""

from typing import Annotated

import typer

from skyfacet.cli import cleaning, gains, jobs, outputs, selecting, settings, sizing, weights
from skyfacet.cli.runs import follow
from skyfacet.cli.service import connect_with_workers
from skyfacet.client import Calibration, Cleaning, cycles, wording
from skyfacet.science.selfcal import FINAL_CLEANING
from skyfacet.sky import ImageGeometry

Count = Annotated[int | None, typer.Option("--cycles", help="Before the final clean. Default: 3.")]
Each = Annotated[
    list[str] | None,
    typer.Option(metavar="N:SETTINGS", help="For one cycle, such as 2:seconds=5min,nmiter=3."),
]
Origin = Annotated[
    str | None,
    typer.Option("--from", metavar="RUN[:CYCLE]", help="Go on from the end of another's cycle."),
]
Seconds = Annotated[
    str | None,
    typer.Option(metavar="TIME", help="A solution's interval. Default: as short as noise allows."),
]


def selfcal(
    names: selecting.Names,
    size: sizing.Size = None,
    scale: sizing.Scale = None,
    output: outputs.ImageOutput = None,
    count: Count = None,
    cycle: Each = None,
    origin: Origin = None,
    spw: selecting.Windows = None,
    channel_range: selecting.ChannelRange = None,
    freq_range: selecting.FrequencyRange = None,
    interval: selecting.Interval = None,
    time_range: selecting.TimeRange = None,
    weight: weights.Weight = "natural",
    taper: weights.Taper = None,
    min_uv: weights.MinUv = None,
    max_uv: weights.MaxUv = None,
    seconds: Seconds = None,
    bands: gains.Bands = Calibration.bands,
    reference: gains.Reference = None,
    min_snr: gains.MinSnr = Calibration.min_snr,
    min_baselines: gains.MinBaselines = Calibration.min_baselines,
    solve_min_uv: gains.MinUv = Calibration.min_uv,
    niter: cleaning.Niter = FINAL_CLEANING.niter,
    nmiter: cleaning.Nmiter = FINAL_CLEANING.nmiter,
    gain: cleaning.Gain = FINAL_CLEANING.gain,
    mgain: cleaning.Mgain = FINAL_CLEANING.mgain,
    threshold: cleaning.Threshold = FINAL_CLEANING.threshold,
    auto_threshold: cleaning.AutoThreshold = FINAL_CLEANING.auto_threshold,
    auto_mask: cleaning.AutoMask = FINAL_CLEANING.auto_mask,
    mask: cleaning.Mask = None,
    multiscale: cleaning.Multiscale = False,
    negative: cleaning.Negative = True,
    detach: jobs.Detach = False,
    priority: jobs.Rank = None,
    checkpoint_seconds: jobs.CheckpointSeconds = None,
    accuracy: jobs.Accuracy = None,
    facets: jobs.Facets = None,
    subgrids: jobs.Subgrids = None,
    file: settings.File = None,
) -> None:
    """Clean, solve for the antennas' gains and correct the data, in cycles, as one run.

    --nmiter, --auto-threshold, --auto-mask and --negative are for the final clean alone.
    """
    selection = wording.selection(spw, channel_range, freq_range, interval, time_range)
    weighting = wording.weighting(weight, taper, min_uv, max_uv)
    options = wording.run_options(
        accuracy=accuracy,
        facets=facets,
        subgrids=subgrids,
        checkpoint_seconds=checkpoint_seconds,
        priority=priority,
    )
    final = Cleaning(
        niter, nmiter, gain, mgain, threshold, auto_threshold, auto_mask, multiscale, negative
    )
    solving = {
        "seconds": seconds,
        "bands": bands,
        "reference": reference,
        "min_snr": min_snr,
        "min_baselines": min_baselines,
        "min_uv": solve_min_uv,
    }
    if output:
        jobs.require_waiting(detach, "-o")
        cleaning.check_outputs(output, calibrated=True)
    window = None if mask is None else jobs.model_named(mask)
    with connect_with_workers() as (client, ensure_workers):
        client.find(names)
        parent = cycles.parent_named(client, origin) if origin else None
        chosen = cycles.cycles(count, final, solving, cycle or (), parent.cycle if parent else 0)
        if parent and size is None and scale is None:
            image = ImageGeometry(**client.status(parent.run).provenance.settings["image"])
        else:
            image = sizing.geometry(client, names, size, scale)
        ensure_workers()
        run = client.selfcal(
            names,
            image,
            options,
            cycles=chosen,
            cleaning=final,
            selection=selection,
            weighting=weighting,
            mask=window,
            parent=parent,
        ).id
        if detach:
            jobs.leave(run)
            return
        follow(client, run, ensure_workers)
        if output:
            cleaning.write_outputs(client, run, output)
