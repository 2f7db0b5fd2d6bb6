# Our facets gave WSClean twice a flux, the wrong gains, or no image

Scripts: files/facets-of-a-central-source-overlap, files/facets-across-ra-0-get-the-wrong-gains, guards/a-regions-name-adds-regions. State: fixed.

Found by: an independent tester, at commit 6f4d27a4.

**How it showed.** With a source at the phase centre, WSClean gave it 9.86 Jy for 4.95. Across RA 0, two sources were 23% too faint. A region's name could add shapes to the file. With a source far outside the image, WSClean never ended.

**Cause.** The H5parm and the regions each worked out their own directions, and neither knew WSClean's rules. Trials with WSClean 3.1 showed these:

| rule | what we wrote |
|---|---|
| It adds facets that overlap | two directions at one place, each with the whole facet |
| It takes the direction whose RA and Dec differ least from a facet's point, without wrapping | an RA that was wrapped in only one of the files |
| Its parser loops for ever on any other shape than a polygon or a point | a circle for a source outside |
| There must be as many polygons as directions, and each must meet the image | none, or one beyond the edge |
| Its gridder fails on a facet of a few pixels | one of two pixels for `POINTING`, in every file with screens |
| It drops the last byte of a name that fills its field | such names, from 16 bytes on |

**Fix.** `Facets` is the one source of both files' names and coordinates. A polygon is no longer tied to a direction of its own: directions with no room in the image own none, and the largest facets are cut in two to make up the number. Neighbours share their corners, since WSClean rounds those to pixels.
`POINTING` and the samples of a screen keep ten pixels clear of any source with its own gains. With screens, `POINTING` lies opposite the field, so that the middle has the screen's gains too. Without screens, a source outside owns no part of the image. The facets reach eight times as far as the image.

**Tried in vain.** Leaving out the polygon of a source outside: WSClean refuses the count. Giving it one beyond the edge: WSClean refuses that too.

**Test.** `tests/formats/test_facets.py` has WSClean itself show which direction each pixel gets.

**Cost.** The position of `POINTING` is no longer always the phase centre. Braces, semicolons and control characters in a name become `_`.

**Not covered.** A source within a few pixels of another, or of the edge, may have too little room for a facet, and gets its neighbour's gains. [Two faults of WSClean's reading](wsclean-and-the-borders-of-facets.md) remain.
