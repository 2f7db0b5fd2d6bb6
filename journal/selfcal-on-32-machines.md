# A self-calibration on 32 machines

**The question.** Does the rehearsal tell the truth about a self-calibration, and does a real one of 2,000 antennas and 16,384 pixels reach the noise while a rack is destroyed?
One machine cannot answer it. Its largest self-calibration had 2,048 pixels, the planner has never chosen shards by itself on real nodes, and no rack has been lost with real links.

**The estimate, written first.**

    model-4-2 MinorCycle 16 s as an earlier step
