# Senders with outdated definitions, and large rows

## Definitions

A sender parses text with the definition that it fetched. After `numeric(7,2)` was widened it kept rounding, and rows for a
dropped table were acknowledged and skipped.

| Option | Result |
| --- | --- |
| Refuse every batch with an old version | Breaks the documented order of a migration: a Java program would fail at each `ADD COLUMN`. |
| Send the original text of each rounded value | Doubles the size of `real` columns, and does nothing for a name that now means another column. |
| **Flag rounded columns, and refuse only what would lose something** | One byte per table and batch |

`ingest` can do better than an error, so it asks for the first rule, keeps its unsaved lines and parses them again.

A member's own catalog can be old. It therefore waits until it has the version that its log names, and DDL returns once the
logs have saved it.

## Large rows

Twelve sources with 28 MiB rows ended `2g` nodes. Such a batch was held whole in the ingest connection, in each peer message,
in the write buffer of the log and in up to 32 read buffers, most of them in the 64 MiB of direct memory that a `1g` node has.
Reserving each copy would have left no room for one row. Batches above 1.25 MiB now travel and are logged in parts of 256 KiB,
which the existing windows bound. Only validation and replay join them, under one budget.

One 24 MB jsonb value took 4 to 9 s to validate, because it was parsed into a tree and formatted again, on a shared thread.
`JsonbValidator` checks the normalized form in one pass, and batches above 256 KiB leave the network thread.
