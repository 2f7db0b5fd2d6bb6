# Refusing overlapping data by their labels alone

**Problem.** A copy that is imaged beside its original counts twice. We recognised copies by what had been done to them: an average by the exact places of its middle and edges,
a shifted copy by its pointing and its baselines' lengths, and an interpolated one by a least-squares fit of its values. Each rule left
[copies that passed](bugs/overlapping-files-count-twice.md), or [refused sound files](bugs/earlier-versions-split-files-refused.md) with no remedy.

| option | result |
|---|---|
| looser limits on the fit of values | a copy in 8-bit Dysco needs 1e-2 of the noise's power, which also refuses real windows 0.02 of a channel apart |
| **refuse any overlap of time, baseline and band, unless the user says `--independent`** | refuses every copy in the tests, including the compressed one and the one that lost its pointing |

Spans overlap if they share more than a tenth of the shorter, which allows for rounding. A dump of unknown length lasts until the next.
Observations do not record their baselines, so rows' labels are read where times and bands overlap. Past 2^25 rows the run is refused, where before a sample of rows was taken as proof.

**A padded average.** DP3 gives the last average of a file the time and the length of a whole one. Two stretches of 10 dumps, each averaged by 4, so [seemed to overlap](bugs/averaged-data-are-refused.md). One such pair of dumps is now let through.

**Windows of one observation.** My first form compared only different files and observations. That would have accepted one file holding a window and its regridded copy, which the fit of values had refused.
Refusing every overlap there would refuse the usual layout of ALMA and the VLA, whose windows overlap at their edges. So an observation's own windows are refused only if they share over half of the narrower one.
A narrow window inside a wide one now needs `--spw` or `--independent`.

**Where the user's word goes.** For a job it is a field of the selection, so the command, the settings file, Python and HTTP all have it. An ingest simply declares no coverage, so nothing new is stored for it.
Copies that are known as such, by a regrouping or by equal chunks or rows, are refused regardless.

**Tests that changed**, in `tests/client/test_reuse.py` unless named:

- A small shifted copy was proved equal and left out, with a warning. It is now refused like any other, so three tests of that proof became one that demands the refusal.
- Dumps that overstate their length, sparse dumps with no length, second beams and windows that merely overlap were accepted. Their tests now demand a refusal, and then that `--independent` counts every sample.
- The audit's two nights, the pairs of simulated sets in `tests/cli`, and the shifted set in `tests/test_other_directions.py`, are declared independent. Their data, seeds and checks are the same.

## The rules in detail

So is a window that lies mostly within another of its own observation, and a file that repeats unflagged rows exactly. Windows of one file whose edges overlap are accepted, and so is a recording's last average that reaches into the next one's first, as DP3 pads it.

If the data were measured separately, as by two beams, give `--independent` to the ingest and to each job.
You also need it to join observations that are split by baseline and exceed 2^25 rows, or whose dumps are interleaved and state no true length.
Baselines are matched by antennas' names, or if those differ, by their lengths to 1e-6 in up to 262,144 rows. A copy with other times passes unnoticed, as may one that was both renamed and averaged in time, and an altered copy within one window of one file.
