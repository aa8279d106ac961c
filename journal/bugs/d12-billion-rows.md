# D12 (K8): the cluster falls behind with a billion rows

Found in a benchmark (`direct-reads.md`), which suspected the row copies. It is still open.

## Attempt

The command in docs/buffer-pool.md ran three times on 17b64a14, alternating with a build that never writes row copies. The idle machine had
32 cores, 128 GiB of memory and 80 GB of free disk. The preload took 384 to 418 s, so a time limit of 440 s left only 10 to 50 s of load.

| Build | Seconds of load until lag probes failed |
| --- | --- |
| With row copies | 20, 50, 10 |
| Without | 10, 50, 40 |

So row copies are not the cause. In each run, hundreds of queries failed within one interval of 10 s. A full disk would fit that, but the
errors and the disk's use were not recorded, and no answer was checked.

## The disk

The same command then ran three times each on 0.3.0 and 9e551e52, while `du` sampled the directories every 10 s. No preload ended within the limit
of 495 s, so these runs show only the state in which the load would start. The figures are from their last 100 s.

| Figure | 0.3.0 | 9e551e52 |
| --- | --- | --- |
| Object store (GiB) | 31 to 49 | 35 to 53 |
| Three logs (GiB) | 13 to 19 | 10 to 17 |
| Free (GiB) | 13 to 26 | 13 to 21 |
| Times that a node made senders wait for disk space, per run | 35 to 51 | 25 to 29 |

A node makes senders wait below 3 units plus three times its live log, which is 15 to 20 GiB here. So the preload alone takes that machine's disk
to its reserve, on both releases. Each of those waits ended on 9e551e52. That the cluster catches up after the load was not measured.
