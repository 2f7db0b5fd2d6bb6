# A direct sum for short source lists

A list was always drawn on an image whose pixels suit the longest baseline, and which holds the furthest source. Two points 3 degrees apart, on baselines of 1,000 km at 140 MHz, so asked for a terabyte to predict 1,056 samples.

| option | verdict |
|---|---|
| one small image for each source, with `--centre` | not built: a pass and a stored prediction for each source, and nothing adds them up |
| a sum in the client | not built: every visibility would cross the client, and a solve could not use it |
| a new operation | not built: predict, solve and the residual would each need one |
| a model that lists sources beside its pixels | chosen. Gridders add them at the two places where a model's visibilities are made, so ledgers, checkpoints and packing are unchanged |

A summed list has blank pixels. The client sums when sources times visibilities is under ten times the pixels that drawing would need, or when drawing is refused. That factor is an estimate, and was not measured. The list goes with each call to a gridder, hence the limit of 256. The sum is NumPy in double precision, and the planner's forecast does not count it.

A Gaussian is transformed in closed form, with the w term to second order, so that it equals a drawn one. Against a quadrature of 1,600 points, up to 35 degrees from the centre, the error is under 2e-7 (`tests/transform/test_direct.py`). The client draws any Gaussian whose third order could pass 4e-7 radians, and the service refuses to sum one.

Cleaning and directions work on pixels, so the service refuses them a summed model.
