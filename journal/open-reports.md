# Reports that have not been looked into

Independent testers made these of 6f4d27a4, unless a row says otherwise. None has a test yet. One that is reproduced gets [a page of its own](bugs/README.md), and leaves this list.

| part | report |
|---|---|
| the web page | A double click on Pause, just as that run ends, can pause its neighbour. After a restart of `skyfacet up`, an open page rejects a valid token. So does a token that is copied from the printed link |
| | "Only mine" hides the default user's work. Cubes and runs of several Stokes parameters have no button for their results, and the viewer opens Stokes V |
| | A cube stays black after the network is cut. Deleting the last page's runs hides the list. A long name pushes Cancel out of its card |
| self-calibration | One run of 16,000 channels ended at nine times the noise. A bright diffuse source took 17 reads on 520 antennas. Two gains that a sample lacked lost their data |
| | With 300 antennas and 36,000 sources, blank sky ends at 0.90 of the thermal noise, and faint fluxes are 1.4% low |
| | A run was called good although every cycle was left out, and its model had a tenth of the flux |
| | Some faint skies with phases of 30 to 60 degrees, on 16 to 64 antennas, are called good with flux scales of 0.27 to 1.08, by this version too |
| | `solve --no-normalise` would take the scale of a model that was not cleaned deeply. That was only read |
| | A whole sky of 1e20 Jy ends in a `LinAlgError`, since the fixes of wild samples too |
| | Since 6f4d27a4: of nine mid-size skies behind an ionosphere, one had an artefact of 160 sigma, and one a bright flux that was 5.2% low. Three others had faint fluxes 3 to 8% low, with 6f4d27a4 too |
| | Since 6f4d27a4: screens that are once found are never given up, though an incomplete model can show false ones. A false warning of a burst appears on some skies with screens. One sky of the ladder in 38 is worse by the short schedule |
| the cluster | Since 6f4d27a4: a facet moved on 64 quiet machines, and we do not know that its host was slow. `verify` read that run's 113 GB on one node, for over three minutes |
| | In the campaign `--tight` with seed 70110, a following run's finished steps vanished from its status. Its image was right |
| | `has_hung` might blame sound work for a throttled worker that still answers. That was only read |
| | A run waits for its plan for ever if the source files change under a running service |
| | A run says nothing new while there is no coordinator. Work that silences its whole worker is repeated until it is cancelled |
| files | Paths that are not UTF-8, or that hold `$NAME`, and file systems without `flock`, give poor messages. The folder store keeps empty folders |
| | A UVFITS file that is cut just before its flag table would be imaged without those flags. SQLite's reserve may not be released when a disk quota is full. Both were only read |
