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
| The Huffman streams alternate after each symbol, not after four | Nanoseconds per decoded byte, the least of many batches | 1.84 | 1.22 |
| The encoder joins four codes as a tree | The same, per encoded byte | 2.78 | 2.28 |
| Full batches are validated where they arrive, and stay decoded | Share of decoding in the serial part of one large source's replay | 18% | Under 2% |
| Decoding reuses arrays of any length | The collector's share of an overloaded node | 9% | 11%, on a busier machine |

- Decoding had made half of an overloaded node's garbage, but the collector's time goes to copying what survives, so the last change showed no gain.
- Unchecked memory access in the Huffman decoder gained nothing until the streams alternated, and then a tenth. It was not kept. Unchecked gathers of packed values were kept, but not measured apart.
- The contexts save 15% of the generated text, but only 7% of English prose, by a model of the same code on this journal. They cost the client about 50 ns per diverse change.
- The later merges leave a source with about twice the files: 76 instead of 41, and 62 instead of 27. A trace showed the cause of the waste. The worth of the merged files outweighed their dead rows, so a small
  table copied files that were 30% dead, which a large one leaves until 47%. Tables without deletions merge as before.

## Other tables

`tools/schema-cost/run` measures any table. Each new one found a cost that the benchmark's tables hide.

| Table | Cause | Before | After |
| --- | --- | --- | --- |
| `session` | Each null or omitted array was parsed, which threw an exception. Each `money` value compiled a pattern. Arrays, `inet` and `json` were parsed as strings. | Validating values: 20% of the nodes' CPU | 3.5% |
| `session` | LZ4 left the digits of URLs and documents at 8 bits | 504 disk bytes per change | 403 and 445, in two runs of 55 s |
| `article` | With one long value in a column, replay decoded each omitted value twice, first for its length | 16% of replay | Not measured |
| `message` | Text of over 512 bytes on average was not compressed in files | | Under half the size, in `CompressionTest` |

`reading` was written after all tuning, and `message` before only the last of those changes. Each run had one source and three nodes, and lasted 80 s.

| Table, changes a second | Disk bytes per change, 0.4.0 | Now | CPU seconds per million, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| `reading`, 200,000 | 144 | 112 | 7.8 | 7.6 |
| `message`, 20,000 | 1,771 | 1,285 | 62 | 66 |

**These tables gain less than the default workload:** 22 and 27% of the bytes against 44%, and no CPU time. Their values are closer to random, and at these rates the nodes' fixed costs are probably half of the CPU time.

## The floor of the diverse workload

Its target of 230 bytes is missed. Three logs take about 137, flushes 52, rewrites 44, and the rest 4, before padding and the file system's own writes. The log's text is now within a factor of 2.5 of its entropy, and its
other values are random. Unchanged text of updated rows is an estimated 35 of the files' 96 bytes. Sharing it between files would save those, but then an object's lifetime, backups and erasure would depend on other objects. That is not built.

## Not built

| Option | Why not |
| --- | --- |
| Symbols with 12-bit codes in data files | The guess was a quarter less text. A prototype with an ideal greedy parser reached 38.7% of the plain size, against 42.5% with 8 bits, and its table has 32 KiB. |
| `-XX:ZAllocationSpikeTolerance=1` | An overloaded node collects without a pause, and the guess was that the heuristic starts too early. The collector's share was 7.0% against 5.6%: its cycles are long because its threads wait for cores. |
| `sync_file_range` in place of each chunk's `fdatasync` | A script's synchronous writes beside either had a p90 of 1.0 ms |
| A limit of 33% dead rows instead of 28.5% | It saves 9 bytes per diverse change, but every scan and the object store pay for the rows. |
| Probing one large source's runs off its replay thread | At 1.4 million changes/s on one node with 4 cores, probes were 40% of replay, but forks already ran nearly half of all replay, and the serial part was busy 38% of the time. The sender's stage was 27 of 42 ms of lag. |
| Validation on only two members | A Close can include a batch that only one member accepted. |
| Trusting a key's 64-bit hash, which would save a seventh of diverse replay | At a million lookups a second among a million keys, a wrong row would be replaced about twice a year. |
| `-XX:+UseTransparentHugePages`, or the JVM's default inlining | Within 2% by the ratio above |
