# One memory budget

## Problem

A `16g` node of 0.4.0 left 7% of its memory to column blocks. 28% was unused, and its 7.2 GB heap held 0.7 GB of live objects. The pool
reloaded all its columns every second, and scans took 15 s instead of 0.1 s.

## Options

| Option | Outcome |
| --- | --- |
| A smaller fixed heap | Not built. Every limit of queries and metadata derives from the heap, so stored clusters could stop fitting. |
| The pool inside the heap | Not built. It needs stable addresses, and losing a race would stall replay's allocations. |
| Keep all limits, and lend what is unused to the pool | Chosen |

- ZGC's soft limit follows the survivors of the last collection, and unused heap is uncommitted. The initial quarter of `memory` never is,
  because it would lose its huge pages. Without pre-touching, the JVM commits 3 GiB in 1.35 s instead of 3.7 s.
- A query's native reservation shrinks the pool before it returns.
- The heap and the JVM's own memory have no such hook. They are sampled before 8 GB/s could fill the free memory, at most every 4 ms,
  and 5% stays free. So the bound holds only while that thread is scheduled; on a `1g` node the heap is fixed.

## Measurements

These are development figures: single runs of `bench --servers ... --sources 12 --rows 50000000 --rate 350000` for 25 to 40 s, with
one node and the clients on four cores of a busy machine.

| `memory` | Build | Pool (MiB) | Loaded (MB/s) | Analyst p50; p99 (ms) | Lag p99 (ms) | CPU s per million | Peak (MiB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4g` | 0.4.0 | 167 | 3,000 | 358; 2,847 | 82 | 9.4 | 3,173 |
| `4g` | One budget | 1,500 to 1,690 | 12 | 51; 160 | 16 | 6.0 | 3,717 |
| `2g` | 0.4.0 | 103 | 2,400 | 272; 1,663 | 321 | 9.7 | 1,624 |
| `2g` | One budget, on busier cores | 510 to 550 | 1,000 | 6,275; 18,821 | 74 | 8.5 | 1,894 |

At `2g` the cliff had only moved; see [buffer-replacement.md](buffer-replacement.md). On a `2560m` node whose pool a scan had filled, seven
large statements raised the heap from 640 to 942 MiB. Sampled every millisecond, the process peaked at 2,203 MiB.
A `1g` node with the same statements beside the benchmark peaked at 933 MiB.

## Wrong guesses

- **The shares were not the whole cause.** At `4g`, about 540 MiB of storage's 1,024 were free pages. The preload had spread hash table pages over
  all slabs, and only an empty slab is released. Hash tables now move their pages. The two changes were not measured apart.
- **Smaller hash tables did not help.** Halving the runs while the pool evicts took recent keys at `2g` from 112 to 70 MiB, and the columns gained
  nothing measurable. Both runs saturated their cores, so this is inconclusive. It was not kept, and recent keys keep their size.

## Open

At `2g` the collector's headroom takes the whole heap, and collections take about a sixth of the node's CPU. Replay's allocation rate is the cause.
Slow scans also pin replaced write buffers, which took 210 MiB from that pool.
