# Thinning dropped whole dumps of a large array

Scripts: none. State: fixed.

Found by: a lead of the independent reviews of 61a1122a.

**How it showed.** With 96 antennas and one chunk for each dump, as an archive may push them, the sample had 5 of 15 dumps. A flare in a dropped dump made the run give up its gains, and end at 5.1 times the noise.
The lead also spoke of a false flare in a steady sky. Three steady skies with such chunks did not show one.

**Cause.** An array of 64 antennas or more leaves out some groups of rows. That supposed that each dump is spread over many groups.

**Fix.** The factor of thinning is halved until the kept chunks span every chunk's first and last time. That run now ends at 1.0 times the noise, and finds its flare. A sample that spanned them all is the same as before.

**Test.** The last two tests of `tests/science/test_thinning.py`.

**Cost.** Such data are thinned less or not at all, so a tight `--max-reads` may be refused. `skyfacet regroup` makes chunks that can be thinned.
