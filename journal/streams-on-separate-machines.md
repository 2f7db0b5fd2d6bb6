# The streams on separate machines

**The question.** Do the [streams](streams.md) keep gridders busier than calls through Ray on real links, and does the rehearsal foresee by how much?
One machine cannot tell. Its virtual links are a copy in memory, and its hosts and gridders share their cores, so `benchmarks.exchange` gained only 1.2 times there.

**The test.** It has 16 machines of 8 cores, and one more that leads. That is the fewest that hold the facets of 16,384 pixels, at which [thinned passes once left gridders 10% busy](selfcal-on-32-machines.md).
513317c5 and 2838dfd4 each run a self-calibration of 2,000 antennas as far as its first thinned residual, and then a predict, on the same machines.

**The estimate**, which was written before the machines were started:

    python -m benchmarks.rehearsal selfcal --nodes 16 --cores 8 --gib 31.3 --rack-nodes 2 --link 200 --generating 500 \
        --slowness 1.4 --spread 0.2 --small-every 0 --set size=16384 --set channels=4000 --set dumps=14

The predict has `--generating 0 --set channels=250 --set dumps=4`.

| estimated seconds | 513317c5 | 2838dfd4 |
|---|---|---|
| density | 58 | 45 |
| thinned PSF | 157 | 148 |
| thinned dirty image | 162 | 129 |
| a round of minor cycles | 42 | 42 |
| thinned solve | 204 | 131 |
| thinned residual that solves | 323 | 227 |
| predict | 31 | 33 |
