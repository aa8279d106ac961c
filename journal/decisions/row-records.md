# Records: a cold row in one read

Figures are single, scaled-down runs on 5 cores, which include the generator, of a machine with a load average of 80 to 180 and a shared disk.
CPU times and page counts are reliable there, and latencies are not. No checked answer was wrong.

## The problem

The large workload had no partial updates, which hid its worst case. With a third of the updates partial, `bench --workload large --rows 30000000 --memory 1g`
applied 21,000 of 73,000 changes a second, and lagged 50 s after 70 s. Each omitted column of a cold row needed its own block, and a block of long strings
was read whole, because it has one checksum. The prefetch handed replay no values, so replay read them again. Dashboards then read the same rows a third time, from row copies.

## Options

| Layout | Reads per cold row | Disk | A cold scan of one long column reads |
| --- | --- | --- | --- |
| Columns only | 14 to 161 pages | 1 | That column |
| Columns, and all of them again as local records (a prototype) | 1 | 2.3 | That column |
| Narrow columns also as records, which point into the wide columns | 1, then 1 for each wide column | 1.3 | That column |
| **Narrow columns twice, and wide ones only in records** | 1 | 1.3 | All records |

The first two rows were measured on the prototype, and the third was not built. It adds a round of reads to the lag of each partial update, and the device's reads are the
largest shard's limit. Scans of long text are rare beside those.

Smaller choices:

- **Records span pages.** Whole records per page waste half a record each, and need a second rule for long rows. Spanning costs a second page in the same request for a tenth of the rows of 400 bytes.
- **The index has 2 bytes per page**, which is 0.2 per row. The checksums are in the pages, because in the index they would triple it.
- **Short strings are copied**, although the column has a dictionary. That costs 18 bytes a parcel, and a cold row then needs nothing else from its file.
- **The pool has blocks, not pages.** A load transposes the pages into the block that the column would have had, so no scan kernel has changed.
- **Narrow rows get no records in the file.** That would double the bytes of the default workload, which mostly fits in memory. Its files are unchanged, byte for byte.
  So row copies remain, for narrow tables that prove cold and for files of earlier releases. They now have the same format and readers, and serve partial updates too.
  They have lost their fixed-size records.
- **Nor do the files of a node that has all its rows in memory.** With records in every wide file, the diverse workload (3 million rows, `4g`) wrote 162 bytes of
  data files per change instead of 106, for no gain. The files from before a node outgrows its pool get row copies.
- **Old values are captured in the prefetch**, into a cache in the pool that is keyed by file and row. A list beside the deletion log would need its own limit, spill and
  expiry. With a cache, a miss only repeats the read.

## Results

| `--rows 30000000 --memory 1g` | Columns only | With records |
| --- | --- | --- |
| Applied changes a second, of 73,000 | 21,000 | 73,000 |
| p99 lag | 50 s, and rising | 62 ms, which fails |
| Dashboards | All refused | p50 of 15 ms; 33 of 2,400 refused |
| CPU per change | | 26 µs, of which the prefetch takes 5.9 and the collector 5.3 |
| Pages read per change | | 0.53 by the prefetch, 0.07 by dashboards and 0.06 by scans |
| Load | 124 s | 130 s |
| Bytes per row in a file | 300 | 388 |

Narrow rows gain from row copies that serve partial updates. With `--payload-length 0 --rows 20000000 --rate 40000`, the columns alone applied 25,000 changes a second.
With copies the node lagged for the first 40 s, while it wrote them, and then held the rate at a p99 lag of 27 to 37 ms.

What the layout costs, in nanoseconds of CPU time per row, for 65,536 rows with 14 narrow columns. The file was in the page cache, and each figure is the least of five.

| Wide columns | Layout | Bytes per row | Flush | Rewrite | Load of a wide column | Load of a narrow one |
| --- | --- | --- | --- | --- | --- | --- |
| One, random, of 280 bytes | Columns | 336 | 398 | 517 | 117 | 11 |
| | Records | 438 | 560 | 916 | 232 | 8 |
| Four, of compressible words | Columns | 345 | 1,908 | 413 | 38 | 7 |
| | Records | 438 | 3,272 | 1,365 | 151 | 7 |

A rewrite reads the narrow columns twice, and transposes the pages once for each wide column. Copying records whole would remove both.

Uniform one-column updates of `parcel`, beside dashboards, took 1.4 pages each and 10.7 µs in the prefetch. On the shared disk they reached about 60,000 a second, where release 0.6.0 has 140 to 620.
A backfill was no faster, because each random key still needs its page of the index. 150,000 a second exceed this disk's 142,000 reads.

`--column-updates uniform --rows 8000000 --rate 40000 --memory 1g` passed for 20 s, at a p99 lag of 32 ms and 1.2 pages per change.
`verify --workload large --sources 3 --rows 1500000` passed its twelve faults with records in every file.

## Wrong guesses

- The first rule took the newest two million row ids as the files whose blocks dashboards should load. After a bulk update, the hot rows are far older than that. Each file's rate of deletions now decides too.
- 0.35 pages per change looked reachable. But 15% of the changes are cold, and each needs a page of the index and one of records, which is 0.32 with the spanning rows. That leaves
  nothing for the hot rows whose index entries and blocks do not fit beside the filters. A source's before-images would remove the second page.
- Row copies seemed not to need pages in the pool, nor dictionary codes for short strings. On 24 machines, a node's direct reads then rose from 3,400 to 17,000 a second, and dashboards never caught up.
  The planner also counted only an eighth of a small table as recent, and so copied files that were about to be rewritten. All three are as in 0.6.0 again, which has not closed the gap below.

## Narrow rows against 0.6.0

`bench --nodes 1 --sources 12 --rows 45000000 --rate 200000 --memory 1280m --analyst-rate 0.1 --warm-up 60s --duration 60s`, once each on 4 cores that another cluster shared. Both fail.

| Build | CPU s per million | Dashboard p50 | Pool loads (bytes per change) | Spills (bytes per change) |
| --- | --- | --- | --- | --- |
| 0.6.0 | 9.4 | 29 ms | 350 | 8 |
| With records and pooled pages of copies | 9.8 | 6 to 15 s, and most failed | 846 | 57 |

Both nodes were short of cores, so the CPU times say little. The second was still writing its copies in the measured minute. Whether they start later, are larger or are written more slowly is not known.

## Attempts to get a wrong answer

A script compared every value of a table of 23 columns, and cached aggregates and a join with their scans, after partial updates, key changes, nulls and values of up to 1.5 MB. None differed after
added, dropped and widened columns, kills, restarts, or a backup's restore, on one node, on three, and on S3. Beside a node of 0.6.0, no file got records. `VACUUM FULL` left no deleted value in records.
Damaged pages failed the queries, and the table was exact once they were restored. No run of the script led to a row copy.

## Room for later work

Version 4 needs no successor for these. Each is a section with a new id, which a reader that does not know it ignores.

| Feature | Section |
| --- | --- |
| Sort keys | The key's column ids, and a permutation between row indexes and row ids, read through pages like the row id map. Records follow the row indexes, so they need no change. The row id map gets a new layout number, which makes a reader that assumes row id order refuse the file. |
| Stored secondary indexes | One section per index: its definition and its sorted run. A file without it is indexed locally, as today. |
| Opening from footers | A column's entry now has its start and its longest value, so neither needs its directory. The row id map is still verified whole when a file opens; a section with its pages' checksums would end that. |
| History files | The two timestamps are ordinary columns with reserved negative ids, whose bounds in the footer prune by time. A section has the file's kind and its interval. |

A node must not write a section on which answers depend before the feature level that reads it.
