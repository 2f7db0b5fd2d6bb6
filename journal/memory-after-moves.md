# A facet worker that passed its plan

In a run at 65,536 pixels on 32 nodes, a facet worker peaked at 7,595 MiB where the plan said 6,187. Four facets had moved in that run. We suspected a leak in
moving, or in Briggs weights. Making the plan again showed a simpler cause.

| MiB | two facets | three |
|---|---|---|
| the plan's bound: 220 for the process, 389 for messages, and 2,797 for each facet | 6,203 | 9,000 |
| of which a facet fills when it is not being saved: two spectra of 886 and an image of 512 | 5,177 | 7,461 |

Every node held two facets, so any move gave some node a third, and the peak is within 2% of what three fill. The coordinator had made that move only because 9,000 MiB
fitted the worker's cap of 10,000. So no cap was at risk. The fault was in calling the plan's figure a bound, when it holds only while facets are spread evenly.
We did not repeat the run, so this is arithmetic and not a measurement.

| option | verdict |
|---|---|
| plan for one more facet on every worker | refuses runs that fit, and is still no bound after a second move |
| never move a facet beyond the plan's count | a pass could not leave a slow or lost node although there was room |
| **say what each further facet needs, and report the bound for what a worker really held** | chosen |

A plan now gives `facet_bytes`, and a run's statistics give `facet_worker_reserved_bytes` beside the peak. The test of draining a node holds the peak to it after
two facets have moved. On 500 machines, with four facets on each host, the peak was 1,653 to 1,782 MiB of about 1,880.

## The default caps, in detail

By default, workers share 80% of the machine's memory (or its control group's), less 600 MiB.
Gridders get 40% of that, or as much as 75% to have 1 GiB each. They grow to 2 GiB once the facet worker has 8, and further once it has 16.
None gets over 12 GiB. The facet worker gets the rest. So 8 cores and 32 GiB give 2 and 9 GiB, and 64 GiB give 4.3 and 16.
No default cap is below 640 MiB. A run keeps its plan for life, so `up` raises the default if a queued run was
planned for larger gridders; elsewhere such a run waits, and its status names the cap that it needs.

An idle gridder whose cap is 1 GiB or more keeps 448 MiB of it resident (704 MiB from 2 GiB up), so that a pass
[does not wait for fresh pages](sparse-towers.md#memory-faulted-in-beforehand).
