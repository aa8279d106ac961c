# H224: a table named "sales.orders" took the log's rows of sales.orders

Found by an independent test of the core, with `clients/dotted_table_name_takes_rows.py`. `ingest` exited 0, and the rows were in the other table.

## Cause

A log names a table by its schema and name, joined by a dot and not quoted. `ChangeLogReader` kept the last table with that text, and
`IngestClient.getTable` the first.

## Fix

Both refuse a name that several tables have, with `42P09`. A rule of precedence was rejected: either choice is silently wrong for one log, and
creating a table would redirect a running one. The DDL stays allowed, since PostgreSQL sources identify tables by their ids.

## Test

`SenderDefinitionTest.nameOfTwoTablesIsRefused`.

## Cost

One of the two tables must be renamed before a log or `source load` can use that name.
