# D12 (K5): ingest stopped in a rolling restart of six nodes

Found in a benchmark on several machines, whose S3 caches had become too small for the files. It ran again on six local nodes, with the rate and
rows of that run, and with the `log_budget` that a preload had filled (K4):

```sh
MEMORY=16g LOG_BUDGET=4g RESTART_DELAY=60 distribution/benchmarks/measure-catch-up 6 --rate 3500000 --rows 200000000 --warm-up 30s --duration 170s
```

The runs alternate 0.3.0 and 8aa28b23 on an otherwise idle 32-core virtual machine. Each saved 3.5 million changes a second in every interval of 10 s,
and none had a wrong answer. All six exit with 1, as they miss the benchmark's limits.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Preload (s) | 41, 25, 35 | 35, 48, 45 |
| Largest `lag_ms` in the minute after the preload | 2,141; 266; 450 | 255; 864; 1,061 |
| The six restarts (s) | 144, 104, 106 | 104, 114, 107 |
| Largest `lag_ms` during them, under load | 2,206; 1,302; 408 | 390; 1,858; 167 |
| Median lag in the last 10 s (ms) | 52, 15, 11 | 12, 25, 16 |

Lag stays bounded, and falls again after the restarts. But 0.3.0 does not stop here either, so these runs do not show that the original fault is fixed.
The object store is a directory, since six S3 caches do not fit that machine's disk, and whether the logs filled was not recorded.
