# A change of C++ mixed two methods in one run, and a changed comment restarted it

Scripts: none. State: fixed.

Found by: an independent review. [Format 5](../format-5.md) had listed both as costs.

**How it showed.** A copy of Skyfacet with other C++ had the same rules and the same build. So its nodes worked beside the old ones, and a run went on under both.
A reworded comment or docstring in any of five packages restarted nearly every unfinished run.

**Cause.** Both digests were of the bytes of the Python files.

| option | verdict |
|---|---|
| hash the compiled modules | Not built. Nodes that had compiled one release with two compilers would refuse to work together |
| write the digest at build time | Not built. An editable install would keep a stale one |
| hash the syntax tree | It takes 950 ms, in each process that needs it, and does nothing for C++ |
| hash the bytecode | Not built. It changes with Python's version, and holds docstrings among its constants |
| strip comments and docstrings with one regular expression for each language | Chosen. It takes 95 ms on a busy machine, where the old digest took 7 |

A process finds the digest when it first needs it. The API's fork server does so once, since each submission is planned in a new child.
On every Python file of the package, the stripped text was the same as that which `tokenize` and `ast` gave. A string is taken for a docstring only if it begins a statement.

The rules now list the packages that do *not* compute, so that a new or renamed one counts until somebody says otherwise. That added `simulate/`, which makes the data of streamed observations.
A build is still the digest of every byte, now with the C++. A comment changes it, which restarts nothing.

**Test.** `tests/state/test_rules.py`.

**What stays.** The digest is of the sources, so a checkout must be compiled again after its C++ has changed. It leaves out the compiler's flags, and the versions of libraries such as Radler.
Code that is only wrapped differently, or moved, counts as changed.
