# D12 (K9): 200 sources at 3.5 million changes a second

Found in a benchmark, in which one run fell over 20 s behind. It has no script.

`bin/livemirror bench --sources 200 --rate 3500000 --rows 50000000 --warm-up 25s --duration 40s` ran on an otherwise idle 32-core virtual machine,
alternating 0.3.0 and 5350e25c. All three nodes share one disk. No run met the lag limit, and none had a wrong answer.

| Figure | 0.3.0 | Fixed |
| --- | --- | --- |
| Lag p99 (ms) | Over 33,000; 1,441; 93 | 31,650; 101; 115 |
| Time in stalled log writes (%) | 73, 14, 0.6 | 61, 2.8, 6.6 |
| Changes per second (millions) | 2.32, 3.50, 3.50 | 2.54, 3.50, 3.50 |
| Cores that the nodes used, of 24 | 16.9, 19.4, 20.6 | 15.9, 20.3, 19.7 |

Lag grows only in the first pair, where log writes stall and cores are idle, so the disk is the limit. The host was also contended then: the
virtual CPUs waited 131 and 85 s for it, against about 1 s later. The other runs stay bounded, and recover from a lag of about 1 s at their start.
Nothing was changed. How fast the first pair caught up after the load was not measured.
