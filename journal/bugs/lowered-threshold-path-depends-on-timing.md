# `LoweredThresholdTest` reached one of its required paths only by timing

**Found by** [a run of 20 seeds](../seeded-runs-after-0.5.0.md). Seed 8113 failed once, without a wrong answer.

**Cause.** Only a refresh that may add a source discards a shared partial's earlier history. It had to start on the node that cached the truncated source, and run before that node's third query did the same. Hedges, the choice of replicas and an earlier refresh could each prevent that.

**Fix.** While a node is down, the test caches one source that has a single replica left. It pauses until the refresh has expired, truncates the source, runs the query once, and sends no other until the new refresh has had time. The step draws no random number and restores the rows, so each seed keeps its history. The final check is unchanged.

**What failed.** With fixed pauses the step missed the path in one of four runs, at a load average of 100; the same seed passed later. Probably the earlier refresh had not ended, which no interface shows. So the step repeats with longer pauses until the path has run.
