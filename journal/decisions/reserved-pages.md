# Reserved pages: dashboards cannot slow replay through the pool

## The problem

Below 6 bytes of pool per row, the large workload failed by a loop. Late dashboards read more blocks and held more memory, the pool evicted filters, replay's reads rose from
0.17 to 0.68 per change, the lag passed 50 ms, and dashboards became later. Index pages were protected only up to a third of the pool, and entries counted against that third
like filters. A shrinking pool also evicts whole segments, and in time every segment had some filter pages.

## Options

| Option | Result |
| --- | --- |
| Allocate filters outside the pool | Not built. A node whose filters exceed its memory would fail, instead of slowing down, and idle tables would keep theirs. |
| Raise the index's share | Not built. Entry pages would fill it, and a shrinking pool would still evict filters with their segments. |
| **Segments of their own, and a bonus that expires** | `BufferPoolTest` uses blocks 50 times as often as pages that take 60% of the pool, and shrinks that by a fifth. No reserved page is evicted, and unused ones are after 10 minutes. |

A first version sampled reserved and other segments together, and sampled again when all were reserved. It still lost pages in that test, because a shrinking pool samples thousands of times.
They are now two lists.

Write buffers take their memory from the pool too. While reserved pages fill half of it, they are flushed as at medium pressure.

Its own gain in a cluster was not isolated. With 30 million rows at `1g`, the prefetch read 0.53 pages per change with and without it, because the filters took only
60 MB of a pool of 140.

## When the reserved pages exceed the pool

`bench --workload large --rows 100000000 --memory 1g` needs about 200 MB of them, and its pool had 155 to 195 MB. Queries failed with `53200`. `BufferPoolTest` reproduces three faults:

| Fault | Cause | Fix |
| --- | --- | --- |
| A query fails with `53200`, although few blocks are pinned | To spare a reserved segment, each sweep took a transient one, even if its blocks were pinned | Such a segment is skipped |
| The load of a reserved page spins until a query ends | With under 16 other segments, every sample had them all, and every sweep chose the same pinned one | A segment whose last sweep met a pin is chosen last while that pin lasts |
| Scans get 2% of the pool instead of an eighth | Reserved segments were spared beyond their share of 85% | They are spared only within it |

A first fix searched all segments after the sweeps had failed. It was dropped unbuilt, because each allocation would still have made 32 useless sweeps.

## What stands in the way

By estimate, a node of `1536m` gives storage about 500 MB. The filters, directories and maps of 150 million rows take 300, and write buffers 100. The rest is less than the hot rows' index
entries and blocks. A query's native memory still shrinks the pool, and only the blocks and entries yield to it.
