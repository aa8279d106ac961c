# CLIENT9: `search_path` selected other schemas than in PostgreSQL

**Found by** an independent test of clients. With `options=-c search_path=Sales,public`, a query read `public.report` instead of `sales.report`. `SET search_path = "sales,2027"` read schema `sales`.

**Cause.** `SET` joined its items without quotes, so the setting could neither fold an unquoted name nor keep a comma in one.

**Fix.** `SET` and `ALTER ROLE` quote each item, and the value is split by PostgreSQL's rules (`Identifiers.parseList`). `SHOW` prints the text as it was given.

**Stored values.** A role's value of an earlier release has `Sales` for the schema `"Sales"`. The catalog keeps that meaning: its unquoted names are quoted when they are read (`SchemaList.quoteStoredNames`).
A new value is already quoted, and 0.5.0 reads it correctly unless a name has a comma, which therefore needs feature level 4. Views store their relations, and no path.

**Rejected.** Rewriting the values in a catalog migration: nodes of 0.5.0 write such values until the upgrade ends, and backups have them.

**Cost.** `SET search_path = 'a, b'` now names one schema, as in PostgreSQL.

**Tests.** `SearchPathTest`, `RequiredFeaturesTest.commaInARolesSchemaNameIsRefusedAtLevel3` and `clients/search_path_keeps_letter_case.py`.
