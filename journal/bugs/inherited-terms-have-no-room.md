# A clean has no room for the spectral terms that it inherits

Scripts: none. State: fixed.

Found by: a simulation of admins' runs in the least room that they are [accepted with](accepted-runs-that-cannot-fit.md). Commit 81e25314 does the same.

**How it shows.** A self-calibration's cycles fitted two terms, and its final clean one. A final round was granted one image's room, and wrote three planes. With 2.6 images' room free, the run waited for the store, and had not failed when the simulation was stopped.

**Cause.** `MinorCycle.planes` counts the terms that a round fits, but the round also stores any others of the model that it is given. By reading, so does a clean that goes on from a model with more terms than its own.

**Fix.** A clean's workflow records the terms of its starting model, and counts for each round the most planes that that model or any earlier round has. No stored step changes.
A round on another branch, such as the cleaning with no gains, may so be charged for planes that it never writes. A run that an earlier version accepted counts its starting model as flat.

**On the real system** it has not been shown.

**Test.** `tests/simulation/test_room.py::test_a_round_is_granted_room_for_the_terms_that_its_model_inherits`.
