# Judging gains by the brightness that they give back

**The problem.** Errors of phase with the variance v leave each source exp(-v) of its peak, and scatter the rest. On dozens of antennas the scattered part stands far above the noise, so a lower residual proves the gains. On hundreds it does not.
Three decisions still rested on the residual alone: [the judge's](bugs/true-gains-given-up.md), [the test for divergence](bugs/true-gains-pass-for-divergence.md), and [whether a sample's gains will do](bugs/gains-of-a-sample-dim-the-sky.md).

## The choice

`dimming_undone` is the one allowance. It takes a measured gain in brightness, and counts it only as far as significant phases predict it.

| option | result |
|---|---|
| the predicted dimming alone, as the old waiver had it | any large phases then excuse any residual, so it needed a clear first solve, which faint skies lack |
| chi squared on withheld samples | an earlier trial kept 7 of 14 harmful gains by it, since gains that absorb sky fit those samples too |
| the brightest pixel of each image | gains that gather one source and lose the others pass. So the judge sums over all the sources. A round has only its brightest |
| no more than the phases' own variance predicts | shrunk phases predict too little. One sky regained 5.1% where they gave 1.9%, so twice the variance is allowed |
| a residual within 10% of its rival's, on one flux scale | it would reject gains that took a sky's flux error from 39% to 8%, since neither clean had converged. So the regained flux is held against the noise that the gains add |

## What is left

A solve believes a spread of phases only if it is well above the noise of one gain. Smaller errors stay in the image, and dim it.
