# HANG61: a query that outgrew its class ran `set_config` twice

- **Found by** an independent test of the fix of [HANG12](hang12-many-roles-overload-admission.md), which had caused it.
- **Symptom.** 40 sessions ran a query that increments a setting. In 36 of 200 runs, the result and the setting were 2 or 3 instead of 1.
- **Cause.** A restart in the next class's queue keeps the first attempt's changes of the session.
- **Fix.** A query whose plan has a side effect moves to the next class without a restart, like one that has returned rows.
- **Cost.** One more pass over the plan's expressions, except for a query that runs on its session's thread.
- **Other restarts** are [QUERY29](query29-restart-repeats-side-effects.md).
- **Test.** `UnderestimatedQueryTest.queryWithASideEffectDoesNotStartAgain`.
