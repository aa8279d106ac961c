# The change batch format

## Problem

One stream on the cluster machines carries 55 MB/s, and a change is about 130 bytes as text. Every byte is also written
to three logs. The leader must skip redelivered transactions and raise timestamps, and tables can be altered while
batches that were written for the old definition are in flight.

## Options

None of the rejected options was built; they were rejected on the prototypes' figures.

| Option | Why not, or why |
| --- | --- |
| Rows, as in the JSON log | Replay would transpose each row, and rows compress worse than columns. |
| Columns, re-encoded by the leader after deduplication | Encoding again costs leader CPU for every batch, to serve the rare redelivery. |
| Columns, logged unchanged behind a header with the range of transactions and a timestamp floor | Chosen. The sender encodes once, and each replica decodes once. |
| A schema version instead of column ids and types in each batch | It saves about 4 bytes per column and batch, under 1% at peak, but every replica would need all past definitions. |

Integers are frame-of-reference and bit-packed, and byte strings use LZ4 when it saves an eighth. Decoded batches are
immutable and freshly allocated, so the leader can hand the batch that it validated to its own replay.

## One connection per source

Multiplexing sources over one connection would save system calls only if their flushes coincided, and one source's
backpressure would block the others. Separate connections also use more of a network that limits each stream.

## Resending

A first design discarded a batch as soon as `saved_sequence` covered it. That hides a reset source: its batches would be
discarded before the leader could refuse them. The client now also needs the current connection to have acknowledged the
batch. The same count of acknowledged batches lets a transaction be larger than the window.
