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

## Sixteen machines were the wrong size

The machines had AMD EPYC cores and 31 GiB, and Ceph with a 4+2 code. Their links are tunnels that use their own cores, and carried 180 to 367 MB/s. The data were generated as they streamed.
Every figure is one run. Predicts were checked by direct sums, to 1.6e-7. The self-calibrations were stopped early, so their only check is that both versions printed the same residual and phases, to three figures.

| seconds, at 2838dfd4 | estimate | measured | gridders busy |
|---|---|---|---|
| density | 45 | 40 | 20% |
| thinned PSF | 148 | 127 | 9% |
| thinned dirty image | 129 | 135 | 9% |
| a round of minor cycles | 42 | 30 | |
| thinned solve | 131 | 123 | 5% |
| thinned residual that solves | 227 | 197 | 9% |
| predict | 33 | 28, against 34 for 513317c5 | 42% |

The rehearsal was within 20% for every pass. **But these passes were not bound by calls.** A profile of a host showed it transforming the same w-planes again and again.
Its memory held one of the plan's three, and the plan itself puts 83% of a thinned pass on that. We had not read the plan. So we stopped 513317c5's run, which could show nothing about the streams.

With 24 machines a facet holds two planes, and the repeats vanish. The true run's thinned plan holds all five of its own, so nothing was changed.
An image that only just fits a cluster's memory still pays about five times over. The model's spectra are a third of a facet's, and take most of the repeats, so room for those alone would be the first cure to try.

## Twenty-four machines

Eight machines were added. The estimates were begun before that, with `--nodes 24 --rack-nodes 3`. The later code is efba5bda, in which a host no longer [paces its sockets](streams.md).

| seconds | 513317c5: estimate | measured | efba5bda: estimate, at 2838dfd4 | measured | gridders busy, before and after |
|---|---|---|---|---|---|
| density | 50 | 35 | 23 | 26 | 19%, 21% |
| thinned PSF | 46 | 27 | 44 | 27 | 32%, 34% |
| thinned dirty image | 50 | 34 | 61 | 34 | 23%, 23% |
| a round of minor cycles | 31 | 22 | 31 | 20 | |
| thinned solve | 96 | 66 | 56 | 39 | 14%, 14% |
| thinned residual that solves | 116 | 93 | 97 | over 65 | 21% |
| predict | | 30 | | 30 | 29%, 27% |

We gave the machines back before the last residual had ended, by mistake.

**The streams do not keep gridders busy on these links.** They halved the coordinator's CPU time, and a solve was 1.7 times as fast, with coarse kernels too. The other passes gained little or nothing.
During the residual a host used 0.4 to 0.8 cores. Those with three facets all sent 190 MB/s, and those with two 130. So bytes are the limit, and not calls. A thinned solve pulled 58 GB, where the model's spectra have 34, and the release's residual exchanged 111.
On 16 machines a density sent 97 GB for a grid of 1.5.

The rehearsal was too gloomy here, by 25 to 80%, except for today's density. It was given links of 200 MB/s and cores 1.4 times as slow as ours, from the earlier machines.
The true run's links are four times as fast as these, so this test says little about its calls. The machines were held for 115 core-hours.
