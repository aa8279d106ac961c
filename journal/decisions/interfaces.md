# Ingest, export, start-up and the test suite

Unless stated, each figure is one run on 4 cores that other jobs shared, so only large differences mean anything.

## Parsing a change log

CPU time of `ChangeLogReader` for 2 million inserts of 4 columns, into a builder that discards its batches:

| Variant | First pass | Third pass |
| --- | --- | --- |
| 0.1.0: a Jackson parser for each line | 3.7 and 5.1 s | 2.7 and 1.9 s |
| Plain lines parsed in place | 1.9 s | 1.4 to 1.6 s |
| The same with `-Xmn32m` | 2.0 and 1.6 s | 1.1 and 1.4 s |
| The same with transparent huge pages instead (chosen) | 1.25 s | 1.06 s |

The guess was that parsing would become several times faster. About a third of the remaining samples were at the allocation
of short strings, and huge pages removed a third of the time, which points to page faults. The test that compares both parsers also found that a huge
exponent escaped as a `NumberFormatException`.

## Export

The node formatted text, and one client thread parsed it again. The client now reads column batches and encodes chunks in
parallel. What remains is mostly the start of the JVM and of Parquet's classes: 1.5 of 2.4 s on an idle machine.

## Start-up

Building one subcommand's model, and calling pgjdbc without `DriverManager`, took a short command from 1.5 to 0.85 CPU
seconds. A static class archive took a node's start from 5.0 to 2.9 CPU seconds. It was not adopted: writing it costs a
training run and 9 CPU seconds after every build, which a first run does not win back.

## The DuckDB peer

Its delete joined a staging table, which scans the whole table for each batch. On 10 million rows, deleting 100 keys took
9 ms through an index and 67 ms without; the join took 24 ms for 200. With the index and a direct append, median lag at
2,000 changes/s on 2 million rows fell from 331 to 47 ms here. On an idle 32-core machine it is still 42 ms with 10 million
rows, as it was before with 2 million. DuckDB's thread count was not varied.

## The test suite

Test classes run in one fork per 5 cores and 12 GiB. Two runs with 6 forks, at idle priority and load averages of 80 to 100,
took 12 and 21 minutes. Each had one failure that has since been fixed: the ingest client did not retry its first
contact, and a simulated test polled too rarely.
