# `export` wrote 1,234 yen as $12.34

Found by an independent test of clients. Script: `tools/repro/clients/export_loses_money_format.py`.

**Cause.** The batches format names a type by its OID, so the source's currency and fraction digits were lost. Trino reads the same format.

**Fix.** The node sends such a column as its text. A new version of the format would have broken installed plugins.

**Test.** `SourceTypesTest.moneyFollowsTheSourcesLocale`. **Cost.** The node formats those values.
