# Beside a flare on few antennas, gains made fluxes worse

State: open. Found by: `python -m benchmarks.no_harm 885127 885128`, the one harm in 23 new skies with a line or a flare.

**How it shows.** There are seven antennas, errors of 30 degrees and thinned cycles. The image's error falls from 72 to 55 sigmas. But that of the fluxes rises from 34 to 44%, where the true gains give 25%, and positions are worse too.
The run warns that its residual is 25 times the thermal noise.

**Cause.** It has not been traced. The survey does find one flare, and the result is the same without the search for more.
