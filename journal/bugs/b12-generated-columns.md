# B12, B9: generated columns differed from their stored values

An independent test of the PostgreSQL connector got another day from an IMMUTABLE wrapper around `$1::date`, other texts under `bytea_output` and
`extra_float_digits`, and endless reloads from a function that needs its `search_path` (tools/repro/postgres/generated_column_session_settings.py).
A replaced function changed rows that the mirror had not yet streamed (documented_mirror_differences.py, `replaced_generation_function`).

## Cause

The connector evaluated the expression again, in its own session and at a later time.

## Fix

Evaluating under the database's defaults was rejected: each writer has its own settings, and JDBC sets `TimeZone` per client. Only the stored value
is right. So `GeneratedColumns` reads it from the current row, if the expression depends on a user's function, operator or text search
configuration, or can print a float or a `bytea`. The value is exact if the change's transaction wrote that row, or the row still has the change's
inputs. Otherwise a later change follows. The first version then refused the snapshots before the read, and an independent test of the fix showed that one
hot row kept the table unreadable (tools/repro/postgres/hot_generated_row_blocks_queries.py). Such a row version is now evaluated, if the same evaluation
reproduces the stored values of the batch's current rows; only otherwise are the snapshots refused. That is evidence, not proof: a short-lived version can
still be wrong if its function depends on the writer's settings. Other expressions are still evaluated. The lookup
now uses the key type's own operator, so that a `citext` key uses its index.

## Test and cost

`UnusualChangeTest.storedValuesDoNotDependOnTheConnectorsSettingsOrOnALaterFunction`. Such a table costs the source one index lookup per change, and a
catalog write for each batch with a superseded row. A lock on the table of over 1 s during a lookup reloads it. If a row is computed again from the same inputs
with another result before the mirror reads it, the new result appears early.

An independent test of the fix also got other values from `xmlforest` and `textin(float8out(x))`
(tools/repro/postgres/generated_xml_uses_connector_settings.py). Those expressions are now read from the source too.
