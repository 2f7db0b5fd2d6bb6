# Units, suggestions, settings files and the site

## One parser for units

Six places read units, each in its own way: angles, uv distances, frequencies, ages, fluxes and bytes.
`--checkpoint-seconds`, `--seconds` and a solve's `--min-uv` took bare numbers only.

Giving everything to astropy was the obvious answer. But it does not know `asec`, `amin` or `klambda`,
and importing it to read one frequency took 0.40, 0.60 and 0.68 s (on a busy machine), where a whole small
run takes about a second. So `quantities.py` lists the usual spellings, and leaves the rest to astropy.
One test holds the list to astropy's values, and another that the usual spellings load neither it nor NumPy.

A bare number is refused where a slip would be costly or silent: WSClean takes `-scale 2.5` for degrees,
and `delete --older-than 30` would have meant seconds.

## Suggesting a size and a scale

**The longest baseline** is in the chunk table, with no reading. But a footprint takes in flagged rows,
and real sets have flagged rows with wild coordinates, one of which would set the scale. So the service
reads chunks in order of their footprints, farthest first, until none that is left can reach more than 1%
further. After 32 it takes the next footprint as it is, which errs towards small pixels.

**The field** was first the lesser of the primary beam and the radius at which a channel's width costs
the finest fringe 36%. That was a wrong guess. On `demo` it gave 64 arcminutes of a sky that is two degrees
wide: smearing dims a source on the longest baselines only, and it still needs cleaning. Now the primary beam
decides, for which ingest keeps the dishes' diameter, and smearing is only the fallback when there is none.

## Settings files

A file could have had the shape of the request (`[weighting] robust = 0.5`, in radians), which would be trivial
to write back from a run. But users would have had a second vocabulary to learn. Its keys are the options'
names instead, and its values become the options' defaults, so that the command's own parser checks them,
flags overrule them, and a new option needs no more code. The cost is in `skyfacet settings RUN`, which
must turn a request back into options. A test submits each kind of job with nearly every option, and
demands that the file repeats the very same request.

## The site

Pages are read on the site and in the repository, and link between `docs/`, `journal/` and the README.
Rewriting links in a hook would be one more thing to break, so the site has the repository's own layout, and
the strict build checks every link and anchor.
