# Whole runs against 111f88ec

**The question.** Changes to the rows, the lattice, the sweep and the schedule were each timed by themselves. Do whole runs through the service gain from them?

**The answer.** An invert of `wedge` is 1.27 times as fast. No other figure changed by more than the range of 111f88ec's own runs, and one phase of a self-calibration became slower.

Each comparison had a fresh VM with 32 AMD EPYC processors and AVX2. The two commits took turns for three rounds, 111f88ec first, with no warm-up.
Each round had a new seed, which both commits used. Every run is here.

## The main job, at f386d3de

    python -m benchmarks.main_job wedge --set size=2048 --nodes 4 --cores-per-node 8 --seed SEED
    python -m benchmarks.main_job standin --set size=4096 --set dumps=16 --nodes 4 --cores-per-node 8 --seed SEED

These are quarters of the presets, with 5.1e8 visibilities each, because checking whole ones would have taken too long. The seeds were 581501 to 581503, and the host was quiet.

| seconds | 111f88ec | f386d3de | errors at 111f88ec | at f386d3de |
|---|---|---|---|---|
| `wedge`, invert | 1.58, 1.62, 1.66 | 1.28, 1.32, 1.27 | 3.2e-8 to 5.3e-8 | 3.2e-8 to 4.7e-8 |
| `wedge`, predict | 2.78, 3.04, 2.67 | 2.79, 3.00, 2.91 | 1.0e-7 to 1.2e-7 | 1.6e-7 to 1.7e-7 |
| `standin`, generating and ingesting | 5.89, 6.80, 5.90 | 6.30, 6.32, 6.20 | | |
| `standin`, invert | 3.02, 3.47, 3.16 | 3.19, 2.92, 2.87 | 2.3e-8 to 4.0e-8 | 2.3e-8 to 3.2e-8 |
| `standin`, predict | 3.17, 3.51, 3.26 | 3.52, 3.22, 3.32 | 1.0e-7 to 1.2e-7 | 1.5e-7 to 1.8e-7 |

Every count was exact. The times of `wedge`'s ingests were lost, since only the end of each run's output was kept.

Passes this short hide gains in the transform. Of each, 0.3 to 0.8 s is fixed, and the gridders of `wedge`'s predict were busy for only 33 to 39% of the time.

The whole `standin` was not timed again. The guide had these seconds for it at ae45b422: 18.2, 17.0 and 19.6 to generate and ingest, 11.1, 11.9 and 12.3 to invert, and 11.7, 10.8 and 10.8 to predict.

## A self-calibration, at 43228be4

    python -m benchmarks.real_skies dishes --nodes 4 --cores-per-node 8 --seed SEED \
        --set antennas=600 --set channels=192 --set dumps=6 --set size=1024 \
        --set bandwidth=0.32 --set sources=300 --set extended=10

This is 2.1e8 visibilities, with natural weights. **The host was crowded**, and less so with each run, which favours the commit that ran second.
The column "waiting" is how long the VM's processors waited for the host's, summed over the whole command. The seconds of different rounds cannot be compared.
CPU time is that of the whole VM from submit to complete, so it includes the benchmark's own preparation of the true sky.

| seed | commit | seconds | CPU, s | waiting, s | reads | streaming, s | finishing, s | model, s |
|---|---|---|---|---|---|---|---|---|
| 581401 | 111f88ec | 218 | 1,389 | 3,297 | 4.40 | 113.7 | 50.2 | 33.7 |
| | 43228be4 | 181 | 1,209 | 2,118 | 4.40 | 78.7 | 57.7 | 31.7 |
| 581402 | 111f88ec | 139 | 1,047 | 1,905 | 3.43 | 66.4 | 36.1 | 22.0 |
| | 43228be4 | 155 | 1,133 | 1,841 | 3.39 | 66.2 | 55.6 | 21.8 |
| 581403 | 111f88ec | 70 | 967 | 553 | 4.40 | 40.6 | 16.0 | 7.8 |
| | 43228be4 | 78 | 866 | 63 | 4.40 | 34.4 | 28.2 | 10.7 |

All six runs met every aim, with an error of 1.01 times the noise, and a worst artefact of 5 sigmas. Bright fluxes were within 0.8%, faint ones within 2.0%, and diffuse flux within 2.6%.

**No gain is shown.** The later commit was slower in two rounds of three. Its CPU time was 13% lower, 8% higher and 10% lower, and it read the data as often.

**Finishing took longer in every round**, by 8 to 20 s, which is more than streaming gained in two of them. The cause was not traced.
A tiny case shows the same on two cores: in one run of each, finishing took 8.6 s at 111f88ec, and 13.2 s at 1da03c2f.

    python -m benchmarks.real_skies dishes --nodes 1 --seed 5 --set antennas=24 --set channels=16 \
        --set dumps=6 --set size=128 --set bandwidth=0.32 --set sources=10 --set extended=1

Changes to cleaning and to the estimate of the noise came after 43228be4, and were not timed in this way. Nor were images so large that a chunk is cut into many neighbourhoods.
