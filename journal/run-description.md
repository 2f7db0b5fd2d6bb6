# A run states once what it made

**Problem.** An independent review of 61a1122a found a dozen wrong answers that needed no fault. In each, a user of a run read its settings by name, and guessed their meaning.
The export took one of `model` and `subtract` for the run's model, although a clean with `--subtract` has two. About 25 places read settings so.

| option | |
|---|---|
| store a description when the run is accepted | runs of earlier formats would need a derivation too, and the two could drift apart |
| validate the stored request, and give its class properties | an earlier version's request need not pass today's checks, and the request lacks what the run found, such as its gains or a continuum |
| derive it in each client | every client, the page included, would repeat the rules |
| **derive it from the record in one module of the service, and send it with the status** | one rule for every format, and nothing stored changes |

Only the last was built: `service/description.py`, with its types in `api/schemas/description.py`. It reads no object, since a status must be given while the store is away.
So what lives only in a manifest, such as the directions of a chain of gains or a model's centre, is not in it. The description names the run or the model that has those.

**A model is read by the service.** The export could have fetched a subtracted model's centre and predicted about it. But `--subtract` also prefers a run's continuum, and the next such rule would again have been missed.
A predict therefore takes a model `as_subtracted`, through the same code.

**What still reads settings.** Those that need the request itself: planning it again, comparing a repeated submission or a branch with it, counting its room, listing its inputs and printing it.
