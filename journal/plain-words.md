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

**What is left.** No reader without sight of the code has yet scored a random sample. The scheduler,
coordinator, workers, runtime, store and node have new docstrings but their old names, and so do the
records that they share, such as `Ticket`, `Standing` and `Live`. Comments and messages were not reviewed.
A search for repeated code found only shared signatures, imports and lists of fields.
