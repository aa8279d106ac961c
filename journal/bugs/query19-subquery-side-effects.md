# QUERY19: a subquery's `set_config` ran when PostgreSQL's did not, and the reverse

**Found by** an independent test of [`set_config`](set-config-in-the-same-statement.md): `SELECT 1 FROM (SELECT (SELECT set_config(...))) q` skipped the call.
A new test showed the reverse: `SELECT (SELECT set_config(...)) FROM t` changed the setting although `t` was empty.

**Causes.** The optimizer kept an unread expression with a side effect, but a subquery's result is only a reference. And an uncorrelated subquery runs before its statement, whereas PostgreSQL runs it on first use.

**Fix.** The result of such a subquery is an expression with a side effect itself (`DeferredEffects`). An uncorrelated one still runs first, but its changes of settings wait until a row evaluates that expression.

**Rejected.** Keeping every such subquery in the plan: `EXISTS`, a false `CASE` and an empty input must not run it. Running it per row would repeat `pg_sleep`.

**Later.** That deferred only settings. [QUERY28](query28-side-effects-of-unneeded-rows.md) defers the whole subquery.

**Cost.** An expression that reads such a subquery runs on the session's node.

**Test.** `SetConfigTest.readsSettingsInTheOrderOfEvaluation`, whose expected rows are those of PostgreSQL 18.

An independent test found that this fix refused `IN` with an untyped constant and a subquery that returns arrays. The subquery's type now decides whether it stays a join.
