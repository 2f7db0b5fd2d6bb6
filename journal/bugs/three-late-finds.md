# Three finds that came too late to trace

State: open. None has had an attempt, and none has an expected failure.

| how it shows | cause | found by |
|---|---|---|
| Over HTTP, the `fits-header` of a plane's model does not say that the plane [had no data](blank-plane-exported-as-empty-sky.md), or [where its borders are](channels-take-the-next-planes-model.md) | Only the client adds those notes | reading, while those two bugs were fixed |
| A user's `POST /fences` still writes about 340 bytes when etcd is over 7/8 full. By an estimate, over 5,000 a second for ten minutes would use up the rest | That route does not look at the catalog's room. Deleting needs a fence, so it cannot simply be refused | an independent review |
| Two multiscale self-calibrations on 128 pixels diverged, with a warning | unknown | the trials of light curves for faint sources |
