# H352, H353: `source load` refused the zone `utc`, and ignored the zone of INT96

**Found by** an independent review of the fix of [H250](h250-parquet-zone.md), which caused the first: `tools/repro/clients/parquet_zone_is_ignored_or_refused.py`.

**How it showed.** A file with the zone `utc` was refused. With INT96 timestamps, midnight in Tokyo was loaded as the day before.

**Causes.** `ZoneId.of` regards case, and INT96 has no logical type.

**Fix.** Names resolve as in the `TimeZone` setting, and INT96 gets the zone too.

**Test.** `FileLoadTest.legacyParquetTimestampKeepsItsLocalTimeInAZoneOfAnyLetterCase`. **Cost.** None.
