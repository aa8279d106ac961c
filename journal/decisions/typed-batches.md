# Encoding batches by type

## Problem

Three copies of the log were 60% of the bytes that a change writes. A batch of 4 ms has 150 to 290 changes in four tables, so a column has 10 to 100 values.
LZ4 finds little in so few, and one old row widened the packed range of a whole column. Adding up the random bits of the default
workload's columns gives an estimated floor of 15 to 16 bytes per change.

## Decision

[Version 4](../../docs/internals/formats.md#batches-of-changes) chooses an encoding for each column of each batch. The decoder expands strings into one
contiguous array, so validation and the write buffers keep their loops over whole columns.

These are single runs of `BatchCodecBenchmark DEFAULT 200000000 3500000 LEVEL 4000` and `DIVERSE 50000000 1800000 LEVEL 4000`. The bytes are exact. The
machine became busier between the versions, so the last column, whose code did not change, shows how far the times can be compared.

| Workload, version | Bytes per change | Preload | Encode, ns | Validate | Decode | Generate and append |
| --- | --- | --- | --- | --- | --- | --- |
| Default, 2 | 27.2 | 31.8 | 102 | 74 | 52 | 314 |
| Default, 4 | **17.6** | 21.4 | 159 | 115 | 89 | 375 |
| Diverse, 2 | 69.2 | 114.3 | 251 | 203 | 116 | 460 |
| Diverse, 4 | **51.7** | 92.2 | 474 | 516 | 386 | 835 |

We had hoped that fewer calls of LZ4 would make decoding cheaper. It is 1.4 to 1.8 times as expensive after that correction, and a sixth of the diverse
workload's replay. We accept that, because the disk limits the rate first. The encodings were measured only together.

The diverse workload misses its goal of 46.5 bytes. Of a batch's 7,650 bytes, 2,660 are Huffman-coded text and 1,590 are random uuids.

## Not built

| Option | Why not |
| --- | --- |
| Dictionaries or a text model that last across batches | It is the largest remaining gain, but a restore, a resend and a truncation each need batches that stand alone. |
| A Huffman code per column | Its table would cost more than it saves in the 130 bytes of a batch's names. |
| Zstandard | The client would need a native library. |

## Mistakes

- **The batch first ended with its CRC-32C.** All byte strings of one length that end with their own CRC have the same CRC, and the log's digests use that
  polynomial. Members with different batches then had equal digests, and 20 cases of `DivergentCopiesTest` failed before the change was merged. The batch has a CRC-32 instead.
- The checksum also made members refuse the changed batches of two reproduction scripts, which test what happens when they accept them. Their proxy now corrects the checksum. Hiding the
  feature level was not enough, because the sender also learns it from nodes without a proxy.
- Fuzzing found that a timestamp's precision above 6 gave an index error in all versions, instead of a message that names it.
