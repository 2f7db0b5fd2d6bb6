# Who holds a source that the gains subtract

A chain of gains subtracts the sources that lay outside the image of its solve. Another run with those gains may have a wider image, another centre or another Stokes parameter.
An independent review of commit 61a1122a found five cases in which its users disagreed on what had been subtracted.

## The options

| option | what it gives | why not |
|---|---|---|
| Put a source back wherever it falls within the new image, and let cleaning find it | a dirty image, a model and a source list that have it | The same gains would then correct the same data differently for each image. A model that was cleaned so holds the source, and a narrower cube with `--gains` and `--subtract` would take it twice. Exports, dynamic spectra and the models that 61a1122a stored would each need a rule of their own |
| Refuse such an image | nothing wrong | A wider image with the same gains is the usual way to look at such a source |
| The gains always hold it | one meaning for every run, old ones too | chosen |

The first was rejected by reading, and not built.

## The rule

A source belongs either to a model or to the gains, and never changes hands. `Chain.outside_for` says which sources a correction takes out of some data, and where they lie.
Dirty images, residuals and models lack them. Restored images and catalogues have them, as they have the lines and flares that a self-calibration keeps out of its model.
A run with `--subtract` restores none, since they are part of the continuum that it leaves out.
