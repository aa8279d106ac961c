# A second pass over the write path

## Problem

After [typed batches](typed-batches.md) and [smaller files](file-bytes.md), four full-size runs of d69fc9d6 still failed, on a contended host: the diverse workload at 1.8 million changes a
second, the default one at 5 million, 200 sources, and one source at 2 million. In the first three the log was stalled for 34 to 59% of the time, and the collector took 0.9 to 2.7 cores.

All figures below are from single runs on 4 cores of a busy machine. Bytes are exact. Two simultaneous runs of one loop differed by up to 20%, so times are shares of a
profile, or ratios to code that did not change.

## Where the time goes

Nanoseconds per change in `ReplayBenchmark`, before these changes:

| Workload | Decode, per member | Find rows, per replica | Delete and index | Omitted values | Append | Flush and rewrite, once |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 80 | 205 | 90 | | 100 | 240 |
| Diverse | 280 | 475 | 110 | 495 | 265 | 1,100 |

Replay's profile is flat, and consists of cache misses that already overlap. An update of 2 of 30 columns loads about 60 cache lines at 15 ns each.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Omitted values replace those of a bulk copy, and dictionaries and buffered rows are loaded in stages | Diverse replay, as a multiple of the same run's maintenance | 29.9 | 28.0 |
| A Huffman code per class of the previous byte | Bytes per change and log, diverse, in batches of 8 ms | 48.3 | 45.8 |
| A file with dying rows is worth at most a 128th of its table in a merge | Rewritten bytes per change over 300 s: diverse; default with 200 sources | 51.9; 15.6 | 43.9; 11.3 |

- The contexts save 15% of the generated text, but only 7% of English prose, by a model of the same code on this journal. They cost the client about 50 ns per diverse change.
- The later merges leave a source with about twice the files: 76 instead of 41, and 62 instead of 27. A trace showed the cause of the waste. The worth of the merged files outweighed their dead rows, so a small
  table copied files that were 30% dead, which a large one leaves until 47%. Tables without deletions merge as before.

## Not built

| Option | Why not |
| --- | --- |
| Symbols with 12-bit codes in data files | The guess was a quarter less text. A prototype with an ideal greedy parser reached 38.7% of the plain size, against 42.5% with 8 bits, and its table has 32 KiB. |
| `-XX:ZAllocationSpikeTolerance=1` | An overloaded node collects without a pause, and the guess was that the heuristic starts too early. The collector's share was 7.0% against 5.6%: its cycles are long because its threads wait for cores. |
| `sync_file_range` in place of each chunk's `fdatasync` | A script's synchronous writes beside either had a p90 of 1.0 ms |
| A limit of 33% dead rows instead of 28.5% | It saves 9 bytes per diverse change, but every scan and the object store pay for the rows. |
| Validation on only two members | A Close can include a batch that only one member accepted. |
| Trusting a key's 64-bit hash, which would save a seventh of diverse replay | At a million lookups a second among a million keys, a wrong row would be replaced about twice a year. |
| `-XX:+UseTransparentHugePages`, or the JVM's default inlining | Within 2% by the ratio above |
