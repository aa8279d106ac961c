# A refresh and a cursor used rights that their role lacked

**Found by** an independent test of groups and owners on a running cluster, before their release.

| The leak | Cause | Fix |
| --- | --- | --- |
| A role's materialized view of `system.sources` showed a source's error once a superuser had refreshed it. | Only reads of tables were checked against the owner. System tables and functions saw the refreshing role. | The query runs as the owner, and cannot change the session's settings. |
| A held cursor on a view from its own transaction returned rows after its role had left the group that owned the view. | A relation that was uncommitted at `DECLARE` was never checked again. | The role must keep that owner's rights. |

Looking the view up at each `FETCH` was rejected: its id can change at the commit, and its name afterwards.

**Test.** `GroupPrivilegeTest`.
