# The catalog described writable tables as read-only

A comparison with PostgreSQL 18, by a role that is no superuser, found these. They were written when all tables were mirrored, and no test of writable tables read them.

| Read | Wrong answer |
| --- | --- |
| `has_column_privilege` and `has_any_column_privilege` with `INSERT` or `UPDATE` | False, even for the owner |
| `has_database_privilege` with `TEMP` | False; only `TEMPORARY` was known |
| `information_schema` | No table was insertable, and one with only `INSERT` was hidden |
| `column_default`, `pg_attrdef` | The value of the rows that precede the column, instead of an expression such as `now()` |
| `relacl`, `nspacl` | No item for the owner |

`WritableTableTest.catalogDescribesWritableTables` compares them. `REFERENCES` and `TRIGGER` do not exist, and the superusers' objects still have no owner's item.
