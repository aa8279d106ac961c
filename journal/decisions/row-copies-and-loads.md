# Row copies on small nodes, and the large workload's load

Unless stated, each figure is one run with a node on 3 cores of a machine at a load average of 30 to 170, so times are rough. No checked run had a wrong answer.

## Why `4g` fails

`bench --nodes 1 --sources 16 --rows 66000000 --rate 400000 --memory 2g` has the same rows per GiB.

- The pool had 382 MB, of which the index took 253 and columns 82. Dashboards loaded a block of each of their columns for each cold deleted row.
  The page cache served those, and only disk reads led to row copies.
- Corrections allocated 330 of 750 MB/s. The heap stayed at its maximum, with five collections a second.
- Besides the collector's threads, each collection cost the others about 25 ms in nmethod entry barriers. The likely cause is their `cpuid`, which traps in a virtual machine.

Loads from the page cache now count towards row copies, and the pool keeps the pages of a copy from their second use. **At full size `4g` still fails:**

| `--rate 1800000 --memory 4g`, quiet machine | Lag p50 (ms) | CPU s per million | Pool loads (bytes per change) | Spills (bytes per change) | Collector (cores) |
| --- | --- | --- | --- | --- | --- |
| ad9978f3 | 44 | 12.4 | 2,190 | 8 | 5 |
| 48db16c8 | 44 | 12.3 | 676 | 40 | 4.6 |

So the guess that the reloads were the whole cause was wrong. The added spills are probably the copies, still being written during the measurement. Dashboards took 5 to 19 s with 2 cores.
Next to examine: the collector's soft limit and `HeapGuard` are both at 85% of the heap, and thread dumps showed queries waiting in the guard. Their pins then keep history and write buffers, which fills the heap.

## Cold dashboards

`bench --workload large --payload-length 0 --rows 100000000 --memory 1280m`, each on a restarted copy of one loaded node.

| Each row adds to the previous one | Last dashboard timeouts | Page reads per change, with the analysts' scans |
| --- | --- | --- |
| Before | Until the end at 90 s | 1.10 |
| A copy after the first disk read into a full pool | Until the end at 100 s, with 224 of 1,400 MB written | |
| Its columns are read ahead, outside the I/O queue | 120 s | 0.94 |
| `RecordCache`, and the shared cold reads that were merged meanwhile | 60 s | 0.58, from 60 to 120 s |

With all copies written, catching up still spent half of its CPU time on disk reads: queries end at different snapshots, and each read the same rows. Earlier attempts ordered the queries
([shared-aggregates.md](shared-aggregates.md)). The cache instead makes a repeated read cheap in any order, for 32 bytes a row, and is filled only while a reader is 2 s behind.
The last run had a p99 lag of 58 ms, and failed.

## Where the full-size run's time goes

| Phase | Estimate for 150 million rows | Change |
| --- | --- | --- |
| Inserts | 330 s. The sender took 2 µs per row, 45% of it in Huffman coding. | A long text is sampled, and coded without contexts if they gain nothing. One source generates on two threads. |
| | The node wrote 10.7 GB for 6.9 GB of log and objects, because large outputs reached the disk twice | A directory store takes them by a rename |
| Aging | 150 s, at 100,000 cold updates a second | None |
| Final checksums | 61 s for 100 million narrow rows on 3 cores | None; the time is now printed |
| Oracle | One thread scanned a source for each sample | All cores |

The gains of these changes were not measured, alone or together.

## Not built

A new uploader could keep its predecessor's deletion objects, which name rows by id. A follower would have to retain the ids since the last checkpoint, and its horizon must have reached that checkpoint's.
