# C13: a cancelled catalog query hid views' columns

Found by an independent test of clients. Script: `tools/repro/clients/cancelled_catalog_query_hides_view_columns.py`.

**Cause.** `MetadataCache.describeView` took every error for an invalid view, and cached the result for all sessions.

**Fix.** It rethrows if the statement is cancelled, for whatever cause, or is out of memory.

**Test.** `MetadataCacheTest`. **Cost.** None.
