# What may be deleted, and on what evidence

Four reports had one cause: something was deleted or refused on evidence that did not prove the point.

- Another program locked a Measurement Set during an ingest. The client took any bad input for a reason to
  abandon the observation, and 223 acknowledged chunks were gone.
- A chunk that was sent again was deleted on any conflict. A table of an unknown edition is a conflict too, so
  an old node could delete a sealed chunk during an upgrade.
- After a power cut SeaweedFS kept a tile and lost its folder entry. The model's commit trusted a listing, and
  refused the tile for ever.
- `abandon` deleted every object before it answered. The client timed out, asked again, and was told that there
  was no such observation.

The rules are now these. **Acknowledged data goes only when its owner asks. Anything else goes only on proof
that the catalog can never name it. A listing proves nothing.**

## Every place that deletes

| place | before | now |
|---|---|---|
| `ingest`, on bad input | abandoned everything, also what other senders had sent | keeps it, and says how to resume or abandon |
| a seal that finds no weight | discarded every chunk | refuses, and keeps them |
| a refused chunk | deleted on any conflict | deleted only if this request wrote it, and the observation was found to hold other data there, to be sealed without it, or to be gone |
| a repeated `abandon` | could discard a *new* ingest of the same name | carries the observation's id |
| a failed run's checkpoints | went when an input was missing | [the run is suspended](bad-records-and-wrong-stores.md) |
| the sweep of an ended run | keeps everything if a manifest is damaged | also if it is unreadable |
| a replaced checkpoint, an expired image | after the commit that replaces it | unchanged; they can be recomputed |
| a model that the client uploaded for a refused run | deleted by that client | unchanged; it is the owner's own command |
| the tiles of an upload that stays uncommitted for an hour | deleted | unchanged, and now listed in the promises |

The last row is the one exception to the first rule. Such tiles belong to no model, are in no list and count
against no quota, so their owner could never delete them. The commit is what accepts a model, and it is refused
if a tile has gone.

Bad input should also change nothing, so an ingest that fails before its first chunk frees its name. Letting
the client look and then abandon would race with another sender. The service does it in one commit that expects
no chunk to have been accepted.

## Listings

| option for a model's commit | against |
|---|---|
| record each tile in the catalog | up to 4,096 more keys to clear, and it would not notice a tile that is really lost |
| read each tile whole | up to 17 GB for one request |
| **read one byte of each tile, eight at a time** | up to 4,096 small reads |

We first judged the other three listings harmless, because they only find things to delete. But a lost folder
entry can hide 4,096 chunks, which an owner who deletes an observation would then store for ever. A deletion now
moves the record to the trash, and the objects are deleted by the names in it, each table after what it lists,
so that the work can be repeated after a crash. `abandon` uses the same trash, which makes it one commit at any
size. A listing is still the only way to find orphans, and one that omits them costs only their space.

`tests/service/test_incomplete_listings.py` runs uploads, ingest, sweeps and every kind of deletion on a store
that lists nothing at all.
