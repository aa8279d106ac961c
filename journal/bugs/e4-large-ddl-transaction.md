# E4: one DDL transaction with 2,000 tables stopped the nodes

Found by an independent test of the log (`tools/repro/log/large_schema_stops_nodes.py`). With 48 sources, two or three nodes ran out of
direct memory on the log thread. With about 480,000 columns, a new source's first entry exceeded the largest message
(`tools/repro/stress/large_catalog_stops_ingest.py --replicated`).

## Cause

`ControlWriter` put all changed definitions into one entry, for all sources at once, past every window.

## Fix

An entry holds about 128 KiB of definitions, and the next one waits until it is committed and the log has room. Only the last names the new
catalog version and the dropped tables, so a statement does not return early. Meanwhile no epoch opens, and a connector's batches wait.

The log can now know a definition that is later than its catalog version. A leader whose catalog lacks it waits instead of dropping the
table, and a member waits instead of checking a batch against the older definition. 0.3.0 does neither, so entries are split only at feature level 2.

## Test

`TableDefinitionLogTest.largeDefinitionIsLoggedInPartsOfWhichTheLastHasItsVersion`, also with a leader that dies between two entries.

## Cost

A large DDL transaction takes one commit per 128 KiB. During a rolling upgrade from 0.3.0 it is still one entry.
