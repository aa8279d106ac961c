# QUERY26: a prepared statement's constant followed a later `SET TimeZone`

**Found by** an independent test of clients. After `PREPARE p AS SELECT timestamptz '2027-01-06 00:00'` and `SET TimeZone`, `EXECUTE p` returned another instant than PostgreSQL. A prepared `INSERT` stored one.

**Cause.** Sessions of all zones share a plan, so each execution converts its constants. PostgreSQL converts an untyped constant when it parses the statement.

**Fix.** A prepared statement keeps its zone. If the session's zone differs at an execution, the statement gets a plan of its own, with those constants converted (`PreparedConstants`).

**Left.** `'now'` and `'today'` are still converted at each execution. PostgreSQL parses a statement again after DDL or a change of `search_path`, and then takes the current zone.

**Tests.** `SettingsTest.preparedStatementKeepsTheTimeZoneOfItsConstants` and `preparedInsertKeepsTheTimeZoneOfItsConstants`.
