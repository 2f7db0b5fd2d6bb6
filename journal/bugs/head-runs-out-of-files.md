# Ray's head ran out of files, and stopped answering

Scripts: none. State: fixed.

Found by: [the trial of a thousand nodes](../a-thousand-nodes.md).

**How it showed.** With a hard limit of 20,000 files, the head fell silent at 2,840 workers, and its supervisor replaced it. The same happened on one machine, under `ulimit -n 140` with 4 nodes of 5 cores.

**Cause.** A node already raised its soft limit to the hard one, but the coordinator started a worker for every core whatever that was. The head needs up to seven files for each node and worker while they join.

**Fix.** The coordinator runs beside the head, with the same limit. Every node gets its facet worker and one gridder, and further gridders start only while the limit allows. The log says when some do not, and they start when others leave or a node with a higher limit leads.
On the same machine the head then had 121 files open, was not replaced, and an invert completed. We do not raise the hard limit, which is the operator's choice.

**Test.** `tests/simulation/test_open_files.py`

**Cost.** A hard limit of 1,024 allows 141 nodes and workers together, and one of 20,000 allows 2,852. A few more used to fit once they had all joined. The site's units allow 150,000.
A limit below 21 files for each node is still too low.

## Gridders that passed their cap

In the same trial five of some 2,000 gridders passed a cap of 620 MiB, where the plan said 570. They were replaced, and the image was right.
We had blamed the 200 generated sources, for which the plan has no term. But generating one of that pass's chunks takes 11 MiB with 7 sources, 9 with 200 and 21 with 5,000, by `tracemalloc`.
So that was not the cause.

That pass was also the only one to read 128 MiB ahead. Eight threads generate chunks at once, and only their results were counted, although each needs up to 4 MiB more while it works. With that pass's chunks, reading ahead took 142 to 145 MiB by `tracemalloc`.
Those arrays are now counted, as `tests/planning/test_gridder_memory.py::test_reading_ahead_counts_what_it_takes_to_generate_a_chunk` shows. Stored chunks have none.
This explains about a third of the 50 MiB. We then ran that pass's simulation for 150 s with the same cap, on one gridder and one facet worker, and the gridder peaked at 447 MiB.
So the work itself does not explain the rest. It may be TLS or the state that Ray keeps of thousands of peers, which we have not measured. A gridder that passes its cap is replaced, and its work is repeated.
