# Finds that came too late to trace

State: open. None has had an attempt, and none has an expected failure.

| how it shows | cause | found by |
|---|---|---|
| A user's `POST /fences` still writes about 340 bytes when etcd is over 7/8 full. By an estimate, over 5,000 a second for ten minutes would use up the rest | That route does not look at the catalog's room. Deleting needs a fence, so it cannot simply be refused | an independent review |

Two small self-calibrations that diverged are now [with the crowded skies](crowded-sky-diverges.md#small-runs-that-diverged).
