# One store for a model's terms

## The problem

A unit's samples wait in its store until a batch of them goes through the towers. A model with three terms had three stores, so a dense unit of the true run took three times as many batches. Each batch repeats nearly all of its towers' FFTs, since a chunk is about as wide as its whole unit.

## The change

The terms now come from the highest down, and degridding makes each step of a ray x times its old value plus the new one, where x is the step's own offset in frequency. That is Horner's rule. The rays' filter already summed the terms in just that way, only later, so the accuracy is the same.

| option | verdict |
|---|---|
| **a whole unit shares one store, if all its rays are long and it has no points** | Chosen. All eight units that were drawn from the true plan do |
| short rays keep a store for each term, beside long ones that share | Not built. Units with short rays lie near the origin, and have few steps to store |
| each tower takes all its terms in turn | Not built. A unit would then call each term's shard for one subgrid at a time |

## What it gains

The towers of a full pass fell from 85 ns for each visibility to 60, on the same eight units, side by side on a crowded machine. An unchanged PSF took 30.8 and 31.3 ns in those two runs. Those units now have 1 to 5 batches.
The planner still counts a store for each term, so it cuts the same units as before.

## What is left

Batches still cost their units 1.3 to 2.6 times the FFTs of one. We counted the FFTs' points of seven units for seven orders of their chunks.
Ordering by slope in w was the best, with 0 to 16% fewer than the plan's curve. By direction, radius, u, v or a k-d tree they were mostly worse, by up to 1.9 times. The best is worth about 2 ns, and was not built.

The towers are still about seven times their roofline on that machine, whose count leaves out the batches. About two fifths of their time is FFTs whose lines, of over 100 kB, do not fit the first-level cache. Nearly as much is the lattices' banded products and merging.
