# MySQL DDL whose text does not show its effect

**Found by** comparing 52 unusual statements with MySQL 8.4, before the connector's release.

| Statement | Wrong result | Fix |
| --- | --- | --- |
| `TRUNCATE t` under `binlog_format = STATEMENT`, while a temporary table hides `t` | The mirror lost the rows of the permanent table. | If the event has the thread-specific flag, `TRUNCATE` and `ALTER TABLE` reload the table instead. |
| `MODIFY d decimal(8,3)` beside a generated column `concat(d)` | The change was online, so that column kept `1.5` instead of `1.500`. | Any `MODIFY` or `CHANGE` reloads a table with a generated column. |
| `FORCE, ALGORITHM = COPY` in another time zone, beside a stored `hour(timestamp)` | The column kept its old hour. | See the next row. |
| `ADD CHECK`, `DROP INDEX ... ALGORITHM = COPY`, or any rebuild under `old_alter_table`, in another time zone | The same. The log does not show that the server chose a copy, and the first fix only documented that. | Each statement that can copy reloads a table with a session-dependent column, unless it names `INSTANT` or `INPLACE`. |
| A virtual `date(timestamp)` | The load has the value in UTC, the log the writer's, and the source shows the reader's. Found by reading. | The table is refused. |

Reloading every table with a generated column would make adding an index beside a JSON path a reload. So `GenerationExpression` has a list of
functions that no session variable affects, and counts all others as dependent.

**Test.** `MysqlChangeTest.changesWithoutRowEventsReloadTheTable` and `implicitCopyReloadsSessionDependentColumns`.
