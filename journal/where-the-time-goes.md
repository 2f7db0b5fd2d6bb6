# Where the time goes

**The question.** In a whole self-calibration of 2,000 antennas on many machines, how far is each phase from the hardware's limit, and is the rest computing, sending, waiting or a tail?
One machine cannot tell, because its nodes share their cores and have no links.

The true run, of 400 TB on 500 machines, cannot be borrowed. The budget allows two runs on 64 machines of 8 cores, one before and one after this round's last changes.

    python -m benchmarks.time_spent record machine-I.csv                          # on machine I
    python -m benchmarks.large_selfcal karoo --seed 8117 --set dumps=14 --set sources=300 --set field=3.3 --record steps.jsonl
    python -m benchmarks.time_spent table steps.jsonl machine-*.csv

**The estimate**, written before the machines were started, is 670 s, of which the rehearsal gives 425 as its roofline.

    python -m benchmarks.rehearsal selfcal --nodes 64 --cores 8 --gib 31.3 --rack-nodes 4 --link 160 --generating 200 \
        --spread 0.2 --small-every 0 --set size=16384 --set channels=4000 --set dumps=14 --set field=3.3
