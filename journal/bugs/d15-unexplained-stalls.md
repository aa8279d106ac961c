# D15: stalls that were seen once

Each came from an earlier benchmark or fault test, and has no script. The attempts below ran on four shared cores of a saturated machine, far below
the original rates. So a case that did not repeat is not ruled out.

| Case | Attempt | Result |
| --- | --- | --- |
| K6: checkpoints starve in a bulk load | One node of `1g` with `log_budget = "512m"` took 285 transactions of 12 MB in 4 minutes. | Not reproduced: 64 checkpoints, at most 8 s apart, and 223 MiB of log at most. By reading, the hold on flushes can expire, but a sender waits for replay, which then rests where a cut is possible. |
| K44: the store fills with deleted objects | The same run replaced about 600 MB of rows five times. | Inconclusive: the store had 1,003 MiB after 3.4 GB of changes, and was still growing, as was the rate. By reading, a silent replica delays deletion by 2 minutes. |
| K10, K38: a stall or failed queries after a kill | `tools/repro/log/random_history.py --seed 9 --s3`, also with `--faults kill,resize` and `--faults kill` | All nodes were ready and fresh only 35 to 89 s after a fault, and queries failed with `72000` and `57014`. Commit 17b64a14 took over 100 s. The load average was above 100, and the cause was not separated from that. |
| K39: not fresh 180 s after a full restart | `tools/promise-check` with `kill_all_with_old_disk` twice, at an eighth of the original: 4 shared cores, 440,000 changes per second, 6 background sources and `3g` nodes, without TLS or S3. | Slow, but no stall: results were fresh 148 and 218 s after the kill, which was 78 and 105 s after the modelled sources had resumed. The background sources' lag peaked at 21 and 34 s, and then fell by about 0.5 s per second. Before the faults, the cores were 99% busy. No answer was wrong. With 48 sources, these cores were not fresh within 180 s even before the first fault. The original rate was not run. |
| K45: the simulator runs out of heap | Reproduced with log pressure, and read from heap dumps. | The scratch arrays of a thread's `ChangeReplayer` kept row groups, and through them 16 earlier clusters. Each seed now has its own thread. The process-wide `FooterBudget`, which is newer, kept clusters too until it held footers weakly. One JVM of 1.5 GB now runs 1,000 seeds, or 60 with log pressure. |
| K46: a slow first query, and a failing broadcast | Only read | A broadcast above 256 MiB still fails with `54000`, as documented. The slow query was not attempted. |

## The simulator's speed

Seeds 1000 to 1149 took 176 s on release 0.3.0 and 169 s at 17b64a14, so the manual's 0.1 s per seed was outdated. 100,000 seeds need about 28 core-hours.

## A lead that was only read

`SourceClock` continues another member's estimate as if their steady clocks had the same origin. After a node has started with a wrong
clock, each switch from relayed to direct entries should add that offset to the lag until the horizon moves. That would refuse queries, and give no stale answer.
