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
