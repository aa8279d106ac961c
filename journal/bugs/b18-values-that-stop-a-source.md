# B18: one value stopped the whole source

Independent tests of the PostgreSQL connector stopped a source for good with a `bytea` of 540 MB (tools/repro/postgres/huge_value_stops_source.py), an invalid
byte in a UTF-8 database (invalid_utf8_stops_source.py), and an array element beyond a limit (array_element_above_limit_stops_source.py).

## Cause

Each new session met the same WAL. The server cannot print the first value, and reports that as an internal error, which the connector retried.
`RowConverter` copied the others unchecked, and the log rejected their whole batch.

## Fix

`RowConverter` applies the log's own validator, so only the table fails. The server's allocation failure counts as WAL that cannot be decoded, so the source
reloads through a new slot. Skipping only that transaction is not possible without losing its other tables' changes.

## Tests and cost

`UnusualChangeTest.valueThatTheLogWouldRejectFailsOnlyItsTable` and `sourceContinuesAfterAValueWhoseTextExceedsOneGibibyte`. Each text is validated
twice, on the stream's thread too. A value above 1 GiB reloads all of the source's tables.
