# CLIENT10: a Parquet timestamp without a zone gained `+00` in a text column

**Found by** an independent test of `source load`.

**Cause.** Every timestamp was formatted as `timestamptz`, and only the date and time types drop the offset again.

**Fix.** A timestamp that is not adjusted to UTC is formatted without an offset, except for a `timestamptz` column.

**Test.** `FileLoadTest.parquetTimestampKeepsItsLocalTime`.
