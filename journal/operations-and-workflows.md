# Operations, workflows, options and the runtime

## The problem

The upper half of Skyfacet had no concept of an operation or a workflow, so each feature had become one more optional
field. A new kind of pass touched 33 to 40 source files. `Step` had 25 fields, which three other classes repeated. CLEAN
was an invert that pretended to have every unit. A self-calibration was 90 steps, unrolled at submission, edited as
results came in and rewritten at every checkpoint. The commit protocol called that policy itself.

## Workflows

| option | for | against |
|---|---|---|
| Edit an unrolled list, as before | progress and quotas can be read from the list | each rule is a search and a splice; what runs next cannot be read anywhere |
| A function `next_step(request, history)` | it is pure, and simple to store | it must work out from the history where it had got to, and gives no estimate of the steps to come |
| **A loop that is replayed**, as in Temporal | it reads as the algorithm, with ordinary variables; the calls that have no answer yet are the forecast | it may decide only `if step.finished`; a run is replayed once for each step |

We chose the replay. Finished steps are stored under their own keys, so a checkpoint's commit carries one step and a short
forecast. Verdicts that can change later (discarded, expired, what `model` means) stay in the run's record.

Rewriting the policy of self-calibration was the main risk, because it had been tuned on real data. So we drove the old
code (efdf213) and the new with the same random statistics, through real submissions: 200 runs each of cleaning,
self-calibration and thinned self-calibration. We compared every step's name, gains, PSF, settings and pooling, and the
warnings, discarded steps and expired images after it. The first comparison found one difference, a major cycle kept too
long when a run ends without gains. After that was corrected, all 600 runs agreed.

## The runtime

Calls to workers are typed, and go through one interface. For the clock, random numbers and threads we had two choices.

| option | against |
|---|---|
| Pass an interface for them through all the code, as FoundationDB does | every lock, queue and thread pool would have to be ours, and one forgotten `time.time()` would break replay silently |
| **Replace them in the standard library**, with threads as greenlets, as madsim and gevent do | the simulation needs a process of its own, and cannot see races inside native code |

We replace them, so the simulation runs the product's own threads and locks unchanged. A test checks that a seed gives the
same digest however many processes share its episodes. [The campaigns](simulation-campaigns.md) say what it found.

## Options

An option of cleaning was declared in four places: the field, a type for the command, a parameter of the command, and a
`TypedDict` for notebooks. It is now one annotated field. The price is that a type checker no longer checks a notebook's
keywords. They are still in each method's signature, so completion works, and a misspelt one is refused.

## Speed

`python -m benchmarks.main_job standin --seed 1 --set dumps=32 --nodes 2 --cores-per-node 4` ran four times in turn, before
and after operations and workflows, on a quiet machine. The medians, in 1e6 visibilities/s, lie within each other's ranges.

| | efdf213 | b9d3ba7 |
|---|---|---|
| invert | 49.1 (47.1 to 51.8) | 48.9 (47.9 to 51.9) |
| predict | 44.2 (41.0 to 48.8) | 46.5 (41.5 to 49.4) |

## What we guessed wrong

We expected less code, and got more. Without blank lines, docstrings and the simulated runtime, `src/` changed by:

| step | lines |
|---|---|
| typed calls and the runtime's interface | +155 |
| the store and the catalog in memory | +52 |
| the tree of packages, nearly all of it imports | +65 |
| operations, workflows and artifacts | +439 |
| options | −133 |

The coordinator, the workers, the state and the service lost 1,205 lines to operations and workflows. The two new packages
have 1,606, because each operation now states its interface and its imports, where it had been a branch in shared code.

## What is not done

- A branch of a self-calibration copies its parent's images. Sharing them would need reachability across runs.
- An operation's memory is still declared apart from it, as `Duties` in `planning/`.
- A later step of the same run cannot yet read the visibilities that a `Map` has written.
- The options of a single job, such as `channels_out`, are still declared in the command, the notebook and the schema.
