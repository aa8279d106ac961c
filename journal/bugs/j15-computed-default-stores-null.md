# J15: an insert that omits a column with `DEFAULT now()` stores NULL

A reading of the manual found it. `CREATE TABLE` discarded a default that calls a function, so that a source's DDL can be pasted, and the client
then filled the omitted column with null. A `serial` column outside the key had the same fault.

| Option | Outcome |
| --- | --- |
| Evaluate the default on the mirror | Gives another value than the source's. |
| Refuse the `CREATE TABLE` | Breaks pasted DDL whose log has every value. |
| Refuse the insert on the node | The client applies defaults, so the node cannot distinguish an omitted value from an explicit null. |
| Record the column in the catalog, and refuse in `TableBuffer` | Chosen. `ingest`, the Java client and `source load` all use that class. |

A client before 0.5.0 ignores the new field, so the node describes the column to it as NOT NULL. That also refuses its explicit null, which is
the cost of failing closed. Earlier catalogs have no trace of these defaults; `ALTER COLUMN ... SET DEFAULT` records them.

`PushedMigrationTest.insertNeedsTheValueOfAComputedDefault` covers it.
