# Column encoding

## Problem

The same bytes must be written at the replay rate and scanned faster than DuckDB. The prototypes gave the bounds:
parquet-java encodes 0.5 to 1.6 M rows/s per core, which is slower than replay, and Vector API kernels on encoded columns
filter, group and sum 680 M rows/s per core against DuckDB's 260 to 310.

## Choice

Blocks of 2,048 rows with byte-aligned frame-of-reference widths, in our own format.

- **Whole bytes, not bits.** A comparison on stored bytes is one instruction per 64 rows, and one value is one load. Bit
  packing was not built: a one-byte filter already runs at 7 billion rows/s per core. The price is size: a 3-bit status
  takes 8 bits and a 42-bit timestamp 64. The benchmark's files take 48 bytes per row. Files were [later bit-packed](file-bytes.md).
- **A base and bounds per block.** Ids and timestamps ascend with the row id, so a block's range is narrow, and the bounds
  decide a predicate on `now()` for most blocks without reading them.
- **Write buffers encode each full block at once.** There is one reader, buffers are as small as files, and a flush finds
  its strings already numbered.
- **No block compression of text.** Key confirmation and partial updates read single values.

## Measurements

One core of a shared 32-core AMD EPYC (Zen 5) virtual machine, thread CPU time, single runs of a throwaway program. The
table has 14 columns like `parcel`, 55.6 bytes per row in a file, and is appended 128 rows at a time.

| Version | Append, ns/row | Flush, ns/row |
| --- | --- | --- |
| First | 197 | 96 |
| Appends publish without allocating; short strings compared inside the hash table | 165 | 69 |

The two changes were not measured apart. The first version allocated five objects per column and append, and was 4.4% of
a lightly loaded cluster's CPU, where an append has only a few rows.

## What failed

- An all-null block first got a dictionary with one empty entry. Predicates are evaluated per entry, and the empty string
  is not a valid uuid, so the differential test found an internal error. Such a block now has no dictionary.
- A gather that crossed from dictionary blocks to plain ones read its output offset before the earlier codes were
  expanded, and overwrote them. The randomized file test found it.
