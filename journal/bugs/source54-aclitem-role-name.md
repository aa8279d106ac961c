# SOURCE54: an `aclitem` column kept a renamed role's former name

An independent test of PostgreSQL's DDL found it. 0.5.0 has it too.

**Cause.** `Publication` tracked [object names](b9-object-names.md) only for the `reg` types. It also left out every OID below 16384, and so the role
that `initdb` creates, which can be renamed and is the grantor in most privileges. That affected `regrole` too.

**Fix.** `aclitem` counts as `regrole`, and every role but the predefined `pg_` ones is tracked.

**Cost.** A table with an `aclitem` reloads once after the upgrade, and whenever a role is renamed or dropped while it has such a value.
`aclexplode` cannot narrow that down, because it omits an item without privileges.

**Test.** tools/repro/postgres/aclitem_keeps_former_role_name.py.
