# Finds that came too late to trace

State: open. None has had an attempt, and none has an expected failure.

| how it shows | cause | found by |
|---|---|---|
| A user's `POST /fences` still writes about 340 bytes when etcd is over 7/8 full. By an estimate, over 5,000 a second for ten minutes would use up the rest | That route does not look at the catalog's room. Deleting needs a fence, so it cannot simply be refused | an independent review |
| Two multiscale self-calibrations on 128 pixels diverged, with a warning | unknown | the trials of light curves for faint sources |
