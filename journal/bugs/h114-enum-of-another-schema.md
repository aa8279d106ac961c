# H114: `regtype` chose an enum of another schema

Found by an independent test of clients. Script: `tools/repro/clients/enum_name_resolves_to_other_schema.py`.

With `billing.status` and `shipping.status`, `'status'::regtype` ignored the search path. `pg_enum` then returned the other enum's labels, and
psycopg declared the other OID for a parameter, which failed with `42883`.

**Cause.** The lookup took the first type of that name in any schema.

**Fix.** It follows the search path. A name that the path does not find still means the only type of that name, if there is just one.
A cast to an ambiguous name remains `0A000`, because a view does not record the schemas of its types.

**Test.** `SourceTypesTest.searchPathChoosesBetweenEnumsOfOneName`. **Cost.** None.
