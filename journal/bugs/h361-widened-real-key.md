# H361: changes missed their rows after a real key was widened

An independent test of the core changed a `real` key to `double precision`. A shard's delete of the key 0.1 then left its row, and an update added
a second one (tools/repro/storage/widened_real_key_misses_rows.py). Release 0.3.0 has it too.

## Cause

The stored key is 0.10000000149011612, and the log's 0.1 is now read as a double. `TableEditor.changesKeyEncoding` compared only physical types
and scales, and both types are stored as doubles.

## Fix

The change counts as one of the key's encoding, as a new scale does, and is refused with `0A000`. A log does not say which of the two values it
means, so no reading of it is right for both migrated and unmigrated shards. Arrays of `real` were already refused.

## Test and cost

`DefinitionTest.realKeyIsNotWidened`. Such a key needs a new table. A PostgreSQL source's change takes the path of other changes of a key's encoding.
