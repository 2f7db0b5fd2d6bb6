# Benchmarks that were experiments

Each of these answered one question, and the entry beside it has the answer. They were removed, since every change of an interface
had to mend them. All are in commit 111f88ec, under `benchmarks/`.

| module | its question | entry |
|---|---|---|
| `accepting`, `census` | how long a cluster goes without accepting chunks, and what each process of a node takes | [separate machines](separate-machines.md), [500 machines](five-hundred-machines.md) |
| `chunk_cache` | what the nodes' caches gain on Ceph | [the cache](chunk-cache.md) |
| `exchange` | how many contributions a second the service moves | [the exchange](exchange.md) |
| `gains`, `imaging` | the time and memory of solves, weights and residuals | [gains](gains.md), [weighting](weighting.md) |
| `packing` | the size, cost and error of packed predictions | [packing](packed-predictions.md) |
| `regrouping`, `regrouped_plan` | which way of regrouping an archive's chunks is best | [regrouping](regrouping.md) |
| `single_core` | the transform against ducc0 on one core | [inner loops](inner-loops.md) |
| `slowdown` | what a slow facet worker and checkpoints add | [stragglers](stragglers-and-suspects.md) |
| `spectra` | a whole pass with a spectrum; `spectral_pass` remains | [spectra](spectra.md) |
