# A MySQL statement of another database changed mirrored rows unnoticed

**Found by** an independent review of the manual's assumptions. Under a session's `binlog_format = STATEMENT`, a trigger, view or function of another database can change a mirrored
table, although the statement neither runs in its database nor names it. The mirror kept the old rows.

**Fix.** The server lists the databases whose tables a statement opens in the event's variable `Q_UPDATED_DB_NAMES`. All tables reload if it has the source's database, or is
the marker for an unknown list, as with a foreign key.

**Not chosen.** Reloading after every such statement would never end beside a tool that writes its own heartbeats in that format.

**Test.** `MysqlChangeTest.statementOfAnotherDatabaseReloadsOnlyIfItReachesTheTables`.
