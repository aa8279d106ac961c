# The baseline

Commit `b9bbbb9e1064488848b6978512833ac3e4c1994c`, tagged `baseline`, is the first that does the whole main job. Later
versions are measured against it.

One run each, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GiB: 3 nodes with `--memory 16g` on 24
cores, and the generator and clients on 8.

| `livemirror bench` options | Result | Lag p50 / p99 / p99.9 (ms) | Dashboard p99 (ms) | Node cores | CPU s per million | Answers checked / wrong |
| --- | --- | --- | --- | --- | --- | --- |
| `--rate 1000000 --rows 50000000 --duration 3m` | Passed | 7.6 / 21.4 / 30.4 | 24 | 10.4 | 10.4 | 52,547 / 0 |
| `--rate 3500000 --rows 50000000 --duration 30s --no-queries` | Passed | 8.7 / 24.9 / 34.7 | | 13.0 | 3.7 | 12,562 / 0 |
| `--rate 3500000 --duration 40s` | Failed | 17.5 / 86.9 / 118.0 | 151 refusals | 19.7 | 5.6 | 16,365 / 0 |

Cores by thread group in the failed run: replay 7.5, queries 4.1, flush and rewrite 1.4, garbage collection 1.1, peer
network 1.1, ingest 1.1, log 1.2, compiler 0.4. At 1 M changes/s the network, ingest and log threads used as much as at
3.5 M: their cost is per batch, and the batch rate is fixed by the generator's 4 ms tick.
