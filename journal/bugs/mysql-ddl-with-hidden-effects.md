# MySQL DDL whose text does not show its effect

**Found by** comparing 52 unusual statements with MySQL 8.4, before the connector's release.

| Statement | Wrong result | Fix |
| --- | --- | --- |
| `TRUNCATE t` under `binlog_format = STATEMENT`, while a temporary table hides `t` | The mirror lost the rows of the permanent table. | If the event has the thread-specific flag, `TRUNCATE` and `ALTER TABLE` reload the table instead. |
| `MODIFY d decimal(8,3)` beside a generated column `concat(d)` | The change was online, so that column kept `1.5` instead of `1.500`. | Any `MODIFY` or `CHANGE` reloads a table with a generated column. |
| `FORCE, ALGORITHM = COPY` in another time zone, beside a stored `hour(timestamp)` | The column kept its old hour. | That option reloads such a table too. |

Reloading only if an expression names the modified column would need a parser of MySQL's expressions. Reloading at every `ALTER TABLE` would also cover
the copies that the server chooses by itself, but would make adding an index a reload.

**Test.** `MysqlChangeTest.changesWithoutRowEventsReloadTheTable`.
