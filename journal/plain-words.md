# Docstrings and names that a stranger can read

**The problem.** Many docstrings were fragments that leaned on the function's name or body, such as
"Of one unit's predicted chunks." or "For the store." A list of every definition with its docstring
showed that most of the 2,000 could not be understood alone.

**What was done.** About 1,900 docstrings were rewritten or added, in batches by a script. Each now
begins with a verb or a full noun phrase. For each commit of docstrings, the syntax trees before and
after were compared with the docstrings removed, and were equal. About 390 classes and functions were
renamed. The class that says how an image is cut into facets was called `Lattice`, and is now
`Faceting`, because a lattice is a set of merged rays.

**What went wrong.**

- Renaming private names by pattern also changed unrelated text, such as the `_bytes` in
  `f"{kind}_bytes"`, and the `_make` of named tuples. That batch was discarded before it was
  committed, and redone one file at a time. Every commit of renames was then checked by comparing
  its string constants, and by running mypy over the tests and benchmarks.
- Replacing only a docstring's first sentence left about 55 that said the same thing twice. A random
  sample showed it, and a search for similar sentences found the rest.

**The first blind review.** At d8ba40b, a reader with no sight of the code explained 30 of 30 random
docstrings correctly, but only 25 of 30 random qualified names, where the target is nine in ten. The
reader misread `GainShard.fold`, `Pass._attempt`, `Faceting.cells`, `RowLimit.at_width` and
`FacetWorker.probe`, and half understood `reference.error` and `InvertSchedule.saved`. Most are single
words with another everyday meaning, or properties that do not say what they count.

**The second round of renames.** About 330 more names were changed, most of them in the scheduler,
coordinator, workers, node, runtime and store. A class now says what kind of thing it is (`Speeds`
became `SlowWorkerDetector`), a method that is told of an event starts with `on_`, and a property
says what it counts. Stored names, HTTP names, the client and `skyfacet.reference` kept their names.

A script made the changes from the syntax trees. Its first version took other libraries' methods
for ours, such as a histogram's `observe`, and also renamed unrelated type aliases of the same
name. Running mypy over the tests and benchmarks found these before they were committed. The
simulation's digest includes the names of the workers' methods, so renaming `FacetWorker.probe` changed
it. With that one old name put back, the digest for seed 1 with 300 faults was the same as before.

**The second blind review.** At d2f251d a new reader got a new draw, from 3,483 names. An author of the code marked the answers. The reader
explained 29 of 30 docstrings correctly, and 27 of 30 names. It misread `catalog.Entry`, `count_holdings` (which counts bytes)
and `_job_prefix`, and the docstring of `open_cluster_store`. The last two have been changed. Three of the 27 were right in substance but
wrong or vague in a detail (`_phasors`, `name_of_process`, `Schedule.adopt`). So the names only just reach nine in ten, and a stricter
marker would give 24.

**What is left.** Many short private names remain. Comments
and messages were not reviewed. A search for repeated code found only shared signatures, imports and
lists of fields.

## Two aims of size that were missed

**The manual** went from 71,500 words to 34,300, and the aim was 30,000. Each guide was rewritten to a budget, and past runs and the details of methods moved here.
An independent reading of the whole then found only 700 words that were said twice or belonged in the code. The rest is mostly distinct options, limits and steps, so cutting more would lose them.

**The source** was to get shorter, and went from 83,600 lines to 88,300. The launcher of SeaweedFS, the guessing in exports, the probes of connections and the ranking of restores are gone.
But racks, whole writes, the migration, the survey of the sky, antennas' levels and direct sums took more than those gave back. A search for unused and repeated code found three unused names.
