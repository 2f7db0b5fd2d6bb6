# Format 5: no node touches what it does not wholly understand

## The problem

Format 4 gained fields while its number stayed the same. A node drops the fields that it does not know, so a rolling upgrade [gave an image with an error of 3.1](bugs/rolling-upgrade-drops-fields.md).
Three more ways were found by reading: a frozen node of an earlier format woke and carried out commands, a new build replayed an old one's decisions under new thresholds, and a cube could have planes of two methods.
In each, safety rested on somebody remembering to raise a number.

## Records

| option | verdict |
|---|---|
| refuse unknown fields when decoding | Not built. It needs a flag on some 200 dataclasses, earlier formats have fields that were withdrawn, and `cancel` writes a placeholder over a record that it cannot read |
| derive the format from a digest of the records | Not built. Two digests have no order, so nobody could tell which way to migrate |
| a test that lists every field of the format | Chosen. It finds the records from the calls of `decode`, so a new one cannot be left out, and its script will not overwrite a format's list |

## Decisions

| option | verdict |
|---|---|
| raise the format with every change of a threshold | What the docstring asked for, and nobody did. It would also stop the whole site for each small fix |
| a number for the rules, which a test ties to their sources | Not built. It can be renewed without thought |
| each run records a digest of the five packages that compute | Chosen. Nothing can be forgotten, and the site need not stop |
| the same, but of the syntax tree without comments | Not built. Each process would parse a third of the source as it starts. [A later fix](bugs/rules-miss-native-code.md) strips comments without parsing |

A run whose digest is not the leader's begins again from its request, by the code that [format 4](format-4.md) brought. That now covers cubes, dynamic spectra and mosaics.
Their receipts are named by step, and would have passed for the new steps' own, so one commit drops them. Their objects are listed before that commit and deleted after it, so a deposed coordinator cannot delete its successor's.

**Cost.** A rolling upgrade that changes the code of those packages restarts every run but predicts, regroupings and the batches of an ingest. A plane that had been read is made again.

**Review.** Plain inverts were exempt at first. An independent review changed a constant of Briggs's weights in a second build, and got an image that was 0.18 from either build's. They now begin again too.
Those of format 4 and before still go on, unless they apply gains, since their weights have not changed. The review also found that a waiting `-o` kept the planes of the first beginning. A status now counts `beginnings`, and an export starts afresh when that changes.

## Nodes that were frozen

Format 4 left a woken node able to pause a run, and called that a choice. Waiting for every silent node would still let a machine that had died hold up an upgrade. But each release reads a key before any command, and fails on some values of it.

| release | key | value | what happens there |
|---|---|---|---|
| 61a1122a | `expired-fences` | a word | no command that needs a fence can be judged |
| 111f88ec | `fences/NAME` | `inf` | each request of that user tries to wait for ever, which Python refuses |
| both | `store/mark` | a mark that no store has | nothing can be stored, so no run is submitted. 61a1122a passed over its own such mark, so there is a new one |

Format 5 uses other keys for its fences. It needs no such trick itself: every commit of its API expects the version of `format`.

**What is left.** A woken node can still open an empty ingest or declare a streamed simulation, which harms no record. One of 111f88ec can serve a user who was added after the upgrade, or a command whose sender has waited all through it.
