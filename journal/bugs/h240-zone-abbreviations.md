# H240: a time zone abbreviation ignored the session's zone

**Found by** an independent test of the clients: `tools/repro/sql/zone_abbreviation_ignores_session.py`. Release 0.3.0 has it.

**How it showed.** In a session of `Asia/Kolkata`, `IST` was +02, where PostgreSQL 18 has +05:30. `AT TIME ZONE '-03'` had the opposite sign in São Paulo, and `MSK` was an hour off for 2012.

**Cause.** Each abbreviation had one fixed offset. PostgreSQL first looks in the session's zone, and lets `MSK`, `ART` and `SGT` follow a region.

**Fix.** `NamedZone` does both. The JDK lacks the abbreviations, so `tools/generate-zone-abbreviations` extracts those that differ from the defaults from the tz database.
A constant with one is evaluated at execution, because sessions share plans. `SET TIME ZONE 3` defines `+03`, and has the zone id `UT+03:00` to show that.

One comparison of every abbreviation in 598 session zones, at five dates, found `SGT` and the names that only a zone's future rule has. It now differs only in `ROC` and `Factory`,
which the JDK lacks, and before 1947 in the zone `HST`, which is a fixed offset here.

**Left.** In PostgreSQL, a session's POSIX zone such as `UTC+3` even redefines `UTC`. That is a documented difference.

**Test.** `SessionInputTest.abbreviationHasTheMeaningOfTheSessionZone`.

**Cost.** A resource of 15 KB. During an upgrade, a node of 0.3.0 keeps the old meaning for the rows that it evaluates.
