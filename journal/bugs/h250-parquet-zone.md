# H250: midnight in Tokyo was loaded as the day before

A lead from an independent test of the clients, confirmed with a new case of `clients/parquet_load_changes_values.py`.

## Cause

Parquet stores an instant, and only the file's Arrow schema has the zone. `source load` formatted each instant in UTC, and `date`, `time` and `timestamp`
ignore the offset. The same data frame as CSV gave the local day.

## Fix

For those types, the instant is formatted in the Arrow schema's zone. A file that names none still counts as UTC.

## Test

`FileLoadTest.parquetTimestampKeepsItsLocalTime`.

## Cost

A `timestamp` column that should hold UTC needs a file in UTC. A zone that Java does not know is refused for those types.
