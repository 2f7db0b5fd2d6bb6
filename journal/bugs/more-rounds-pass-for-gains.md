# A longer clean made useless gains look good

Scripts: none. State: fixed.

Found by: the project's trials of self-calibration.

**How it showed.** On data with no errors, [the trial's](../no-harm-trial.md) seeds 6163, 9114, 9131, 10021 and 12004 kept gains, and had 9 to 21% more error than cleaning alone. The phases of 6163 were under 1e-5 degrees, yet its residual was a thirteenth of cleaning alone's.

**Cause.** Where no model fits the data, each further round of cleaning lowers the residual, even to far below the noise. Cleaning alone had stopped after three or four rounds. The final clean took up to twelve, since it [began again](invented-diffuse-source.md) or had [a flare given back to it](outliers-erase-sources.md), and the gains got the credit.

**Fix.** Unless the errors are clear, the residual is also judged after as many rounds of the final clean as cleaning alone had. It must be lower by then, or halved beside a line or a flare. Those five cases now give the image of cleaning alone.

**Test.** `tests/science/test_no_harm.py::test_it_is_no_worse_than_cleaning_alone[line and flare]` and `[lower residual only by more rounds]`

**Cost.** A longer clean sometimes gave a better image by chance, which is now given up. In 120 cases that happened once, to seed 8432, whose data have no errors: it went from 14.7 sigma back to 19.9, and its fluxes from 11% off to 7%.
