# Runs on six machines during the work on 0.5.0

## The question

On one machine, three nodes and the object store share one disk. The default workload misses the lag limit at 5 million changes a second, and the diverse one at
1.2 million, and in both the log's sync is the largest stage. Which rates pass when each of six nodes has its own disk, and what limits them then?

## Results

Commit 10028b03 ran on six 8-core virtual machines with `memory = "25g"`, with four generator machines and one for SeaweedFS. An idle round trip took 3 ms
at the median. Each row is one run. No answer was wrong, and every run kept up.

| Workload | Changes/s | Seconds | Result | Lag p50, p99 (ms) | Sender, network, sync, replay, report (ms) | CPU s per million | Log and object bytes | First generator's steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 5 M | 120 | Void: the generator fell behind | 27, 108 | 12, 5, 9, 7, 5 | 3.75 | 48, 23 | 44% |
| Diverse | 1.8 M | 60 | Void: the same | 46, 295 | 48, 5, 7, 6, 4 | 10.0 | 135, 100 | 54% |
| Default | 7 M | 60 | Fails on lag | 31, 98 | 13, 6, 8, 8, 5 | 3.20 | 47, 20 | 39% |

- With a disk each, the log no longer stalls: under 0.4% of the time in all three runs. At 7 million, a node had 4.1 to 5.4 of its 8 cores busy.
- The machine of the first generator, which also has the clients, lost much of its time to its host, so the question of the highest passing rate is open. Check the generators'
  steal before a run.
- The store sent more than it received, 193 against 150 MB/s, because each file is also downloaded by the second replica.
