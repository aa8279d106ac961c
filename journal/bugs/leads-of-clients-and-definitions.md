# Five smaller faults in clients and definitions

Listed as leads by independent tests of clients and of definitions. They have no script.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `DEFAULT ARRAY[now()]` stored the time of the DDL | Only casts and operators were searched for calls | The bound expression is searched too | `DefinitionTest` |
| `truncate` with a `key` deleted every row | The key was ignored | Refused | `ChangeLogReaderTest` |
| A line with `row` or `op` twice used the last | No check | Refused | `ChangeLogReaderTest` |
| `NOLOGIN` left an ingest stream open | Only the grant was checked for each message | Both are | `LiveSenderTest.nologinEndsAnOpenStream` |
| Parameters that were declared with an enum's OID compared as text | The OID was taken for the unknown type | It is looked up | `SourceTypesTest.preparedStatementFollowsNewEnumLabels` |

**Cost.** None.
