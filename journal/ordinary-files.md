# Reading ordinary files

An independent review followed other imagers' public bug reports, and found files that Skyfacet misread in silence or refused without cause. Nearly every misreading was an assumption about what a file did not say. The rule is now to read what is positively recognised, and to refuse the rest by name.

## Choices

| question | chosen | passed over, and why |
|---|---|---|
| How wide is an H5parm's solution? The file gives only its middle | its spacing from its neighbours; a lone one, its own window or a factor of two. Our own files list their windows' edges | Listing our own files' channels. Once the observation is deleted, only a few of them are known, and those between could be refused |
| A missing antenna | refused, unless it is flagged | Flagging it, as before, which lost data in silence |
| Tables that are not gains | a list of known kinds, such as `error` | Skipping every unknown kind, which would skip a rotation |
| An unusable window | the whole file is tried first, and only then its selected windows | Always taking only the selection, which would ingest a file again for each job |
| A wholly flagged file | judged with the other files, by the client | Judging at the seal, when a template cannot be told from a mistake, and all has been sent |
| Offset feeds | ASKAP's phase centre is moved, by the convention in FixMS's source. Others get no beam | Moving every telescope's, since only ASKAP is known to phase to its feeds |
| `WEIGHT` or `SIGMA` | `WEIGHT`, with an option | Choosing by the column, as CASA does. The same set would then give another image than in WSClean |
| Several pointings in one clean | refused beyond 2% of the beam. For a Gaussian beam, fluxes at half power are then 2.8% from their mean | Any difference at all, which would refuse repeated visits to one field |

`--pointing` was first only an option of the client's beam correction. That left two shifted files refused as different pointings, and a detached run forgot it. It is now a field of the request.

## What trying other inputs found

- **Xarray-ms 0.5.13** converted four sets, each with and without a partition for each field. With its `auto_corrs=True`, every field had exactly the samples of its original. Two fields of one name in one partition were refused.
- **A flagged template** was still refused by `predict`, which checks a model against an invert's plan. **An export** to a flagged file ended in a traceback, and one to a set with a window left out was refused with false advice. All three are mended.
- **Text files** were rewritten in 166 ways that editors and spreadsheets use: source lists, regions, settings and a site's file. None crashed. One was misread: the new rule for trailing comments took a cell of `#N/A` for a comment, and the source lost its flux. That, and a source with no flux at all, are now refused. Three refusals were reworded to name their causes.

No real ASKAP set, EHT file or measured beam was at hand. Those tests write their own files.

## When a set gets no primary beam

A set gets no beam if `POINTING` shows the antennas elsewhere but gives no one place; for azimuths and elevations, elsewhere means over 0.1 degrees away.
It also gets none if that table is empty and its history shows CASA's `phaseshift`.
The zenith, which pyuvdata writes there for any telescope, is believed only within 10 degrees of the phase centre.
