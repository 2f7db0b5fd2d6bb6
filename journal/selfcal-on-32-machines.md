# A self-calibration on 32 machines

**The question.** Does the rehearsal tell the truth about a self-calibration, and does a real one of 2,000 antennas and 16,384 pixels reach the noise while a rack is destroyed?
One machine cannot answer it. Its largest self-calibration had 2,048 pixels, the planner has never chosen shards by itself on real nodes, and no rack has been lost with real links.

**The estimate.** Generating 1,000 sources took 550 ns a visibility here, which is over twice the pass's own work, so the run has 14 dumps in place of 98. That is 1.1e11 visibilities, and the fewest that take the true run's schedule.

    python -m benchmarks.rehearsal selfcal --nodes 32 --cores 8 --gib 31.3 --rack-nodes 4 --link 200 --generating 550 \
        --small-every 0 --set size=16384 --set channels=4000 --set dumps=14

It gives 37 minutes without a fault. For 24 dumps it had given 49 before the machines were started. That for 14 has the same settings, and was begun before the run.
