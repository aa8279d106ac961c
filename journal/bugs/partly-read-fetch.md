# A partly read `FETCH` left its cursor at another position than PostgreSQL's

Listed as a lead by an independent test of clients. It has no script.

**How it showed.** A client ran `FETCH 10` in a portal with a row limit, and read two rows. The next `FETCH` began at row 3 instead of 11.

**Cause and fix.** The portal reads from the cursor on demand. The cursor's next use now first skips the rows that the portal has not read.

**Rejected.** PostgreSQL stores those rows, so that the portal can still return them. For `FETCH ALL` that has no bound, so such a portal fails with `55000`.

**Test.** `ExtendedProtocolTest.fetchMovesItsCursorAlsoPastTheRowsThatTheClientDoesNotRead`. **Cost.** None.
