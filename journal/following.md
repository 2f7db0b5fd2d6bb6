# Following an ingest

## The problem

A run could be submitted only after the seal. So the cores stood idle during an ingest, and the image came a whole pass after it.

## The design

With natural weights, the image of all the data is the mean of the images of any partition, by their sums of weights. So a batch is a small chunk table in the run's
folder, its image is an ordinary pass, and the last step is the mean that sub-bands already had. Its exact counts must equal the seal's, by the check that every manifest gets.
The scheduler, the ledgers and the workers did not change. Between batches the run only lacks a plan, like [a vast one](planning-on-workers.md).

| option | why not |
|---|---|
| one pass whose plan grows | Ledgers, checkpoints and progress all assume a fixed list of units, and the facets would hold memory for the whole ingest. It would save each batch's transforms. Not built. |
| batches as views of the observation | A view needs the sealed table and the contents, and an ingest from files has neither while it is open. Not built. |
| batches of whole pages | No row would be copied, but each sender's last 4,095 chunks would wait for the seal. Not built. |
| keeping every batch's image | Storage and the last step would grow with the ingest. Every eight are averaged instead, and the rounding of that mean is added to the image's estimate of its error. |
| a batch only when the data have grown by a sixteenth | Built first. On real nodes, an ingest that stalled left its last chunks ungridded for as long as it stalled. Now a sixteenth of the run's age will do too. |

## Measurements

`python -m benchmarks.following --nodes 2 --dumps 16 --seconds 30` ran two nodes and the sender on two cores of a busy machine, with a folder as the store.
The sender was paced, since at full speed it leaves those cores no time to grid. The floor is one plan, one small pass and one mean.

| 3.3e7 visibilities, sent in 30 s; one run | after the seal | error |
|---|---|---|
| following, in 27 batches | 0.78 s | 5.0e-8 |
| one pass | 2.68 s | 3.8e-8 |

The simulation catches two planted bugs. A chunk that is put in two batches fails the run by its counts. With that check switched off too, a batch that is averaged twice gives a wrong image.
At first a batch's image was merely unlisted. An independent review fetched one by its name, from an ingest that was then abandoned. Now it is not found.

## Not done

- Uniform and Briggs weights could have their density summed in batches. Those runs only wait. So do PSFs, tapers, selections and residuals, which could follow outright.
- Data that need the finer kernel are found out only by the mean, and so gain nothing from following.
- Nothing was measured on Ceph, on separate machines, or with a large image, where each batch's fixed cost is far greater.
