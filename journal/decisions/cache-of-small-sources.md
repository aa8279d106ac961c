# The aggregate cache on small sources

## Problem

`livemirror bench --sources 12 --rate 600000 --rows 12500000` on 8 cores used more query CPU than 0.2.0, and its probes timed
out after a cold start. In a warm profile, refreshes were 59% of the query threads' samples, and sorting row ids was 7%.

## Changes

These are single runs on a shared machine whose other load varied, so they show directions at most. Samples are from 18 s, about
two minutes into a run. Only the third run had idle cores then. The others starved their refreshes, which lowers their counts.

| Changes so far | Errors in the first 60 s | Query samples | In corrections | Replay samples |
| --- | --- | --- | --- | --- |
| None | 2,575 | | | |
| A minimum of foreground slots, and several column appenders | 8 (196 in another run) | 1,939 | 1,110 | 1,572 |
| Row indexes from the row groups' chains | 254 | 2,624 | 1,700 | 1,239 |
| No standby partials under 4 M rows, and a limit on running refreshes | 1,042 | 1,420 | 489 | 1,602 |

0.2.0 had no error in its first 60 s, so the cold start is **still worse**.

**Wrong guess: corrections cause the timeouts.** In the first minute they were 6% of the query samples. The JIT compiler used a
quarter of the cores, and the scheduler could leave a node with two query threads one foreground slot.

Chains are trimmed at the horizon, so with standby refreshes they served only about half of the deleted rows. Keeping them longer
was not tried: a chain's collapsed sets assume that its trim timestamp never falls below an open pin that it has passed.

The standby limit was then raised from 4 M to 33 M rows, without a benchmark run. By [earlier figures](aggregate-cache.md), a scan
of 25 M rows takes 3 to 39 ms, and correcting one dashboard at 3.5 M changes/s takes 30 ms per node, whether or not a hedge comes.
