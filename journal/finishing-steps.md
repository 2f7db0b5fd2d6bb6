# Finishing a step of self-calibration

**Problem.** On 32 cores the mid-size self-calibration spent 28 s of 78 finishing its steps, while every gridder waited. Nearly all of that is one thread of the last facet, which searches a sample of up to 524,288 visibilities.
Its size does not depend on the data's, so a run of 5e7 visibilities pays as much as the true one.

**Method.** A run with 600 antennas, 48 channels and 1,024 pixels was made in one process, and each step's sums were saved just before they were finished. Those were then finished again by both versions, side by side on a busy machine.
The lines, flares, sources and verdicts were the same, and the figures agreed to seven digits.

| finishing, s | before | now |
|---|---|---|
| a refinement that searches (three of them) | 2.9 to 3.5 | 1.5 to 1.7 |
| the survey | 5.3 | 3.5 |
| the test of the outliers | 8.6 | 4.2 |

| change | what it saved, by the profile |
|---|---|
| The reservoir is sorted once, and averaged once. It was sorted five times | 0.5 s of a refinement |
| Rough images of lines and flares are Hermitian transforms in single precision | 0.3 s of a refinement |
| The searches for sources, lines and changes run in three threads | 0.8 s of a refinement, for 256 MiB more |
| A point's fit has its coordinates by column, and its phases in blocks that fit the cache | 1.1 s of the survey |
| Medians by bin use a selection, and not a sort | 0.3 s of the survey |
| Outliers of both signs share one image | 3.1 s of their test |
| One quantile comes from `scipy.special`, so that `scipy.stats` is not imported | 1.1 s, once for each worker |
| A coarse image tries only the narrowest kernel | 0.045 s of each image |

Arrays of under 64 antennas keep one thread. Their samples are usually small, and they are the ones that run with little memory.

**What failed.** Fixing a coarse image's plan at one facet and one subgrid halved the time for 3,000 samples, but doubled it for a field of 22 degrees.

**What is left.** Three threads gain only 1.5 times, since the fits of patches, the planner and the gains' shrinkage are many small calls that hold the interpreter's lock.
The survey is serial by nature: each point is subtracted before the next is fitted. The larger gain would be to search beside the next minor cycle, which needs two steps of a run at once.
