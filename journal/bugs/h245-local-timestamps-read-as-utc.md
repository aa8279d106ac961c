# H245: a shard's local timestamps were read as UTC

**Found by** an independent test of the connector: `tools/repro/postgres/later_shard_timestamps_read_as_utc.py`.

**Cause.** The time zone was checked only when the column became a timestamptz, and only for active sources. A timestamp that came later simply fitted.

**Fix.** Beside another source's timestamptz, a timestamp counts as UTC only if it filled the column during a change without a rewrite. Otherwise its
binding keeps a problem until the types agree.

**Tests.** The `localTime` methods of `ShardDifferenceTest`. **Cost.** Such a column fails on a new shard even if its timestamps are in UTC.
