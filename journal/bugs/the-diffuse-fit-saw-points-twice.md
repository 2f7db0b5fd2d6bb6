# The fit of diffuse sources subtracted a round's first points twice

State: fixed. Found by: the work on [cheaper rounds](../cheaper-rounds.md), whose models differed from the old ones in one round of thirteen by more than rounding could explain. 6f4d27a4 has it.

**How it showed.** A point of 40 sigma stood on a diffuse source of 6. After one deep round, the model erred by 9 to 11 sigma in two of five draws of the noise, and by 3 to 5 in the others.
With two such points, the diffuse source lacked 34% of its flux on average, and now lacks 15%. Later rounds mended most of that: after three it lacked 4.5%, and now 3.2%.
The residual was always that of the model, so no image was outside its stated error.

**Cause.** A round's first sweep cleaned points in the caller's array of the residual, and the native loop changes that in place. The fit then took that array for the residual with which the round began, and subtracted all the round's components from it.
So it saw a hole at each of those points, and filled it with negative Gaussians. A box escaped if a bright point had been moved between pixels, or if its first sweep took only Gaussians.

**Fix.** The cleaner has a buffer of its own. No other caller reads an array after the native loop has had it.

**Test.** `test_the_fit_begins_from_the_residual_as_the_round_found_it`, in `tests/science/test_diffuse.py`. **Cost.** One copy of a box in each round.
