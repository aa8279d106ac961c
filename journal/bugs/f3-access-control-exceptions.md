# F3: four exceptions to access control

Found by an independent test of access control. Script: `tools/repro/definitions/access_control_exceptions.py`.

| Case | Cause | Fix |
| --- | --- | --- |
| An error quoted a row that a view filters | The reader's conditions were merged with the view's | A view with a filter or a join is a barrier during optimization. Only conjuncts that cannot fail pass it. Hiding the message would have left the fact of the error. |
| A cursor outlived `REVOKE` | Rights were checked once | Each continuation checks them again. A dropped relation or column is not a revocation. |
| Syntax errors echoed passwords | The token was quoted | Role and source statements report only the position. |
| Some refused logins were not logged | Only `28P01` was | `28000` is too. |

A `FETCH` that fails while it encodes rows now also fails its cursor, which would otherwise have skipped them.

**Tests.** `PrivilegeTest`: `errorsQuoteNoRowThatAViewFilters`, `revokeEndsAnOpenCursorAndADroppedColumnDoesNot` and
`syntaxErrorsQuoteNoPassword`. Only the script checks the log line.

**Cost.** Joins are not reordered across such a view, and a condition with a function call runs after the view's joins.

**Found by an independent test of the fix.** Some implicit casts can fail, and passed the barrier
(`tools/repro/definitions/implicit_cast_passes_view_barrier.py`); only listed widenings are safe now. The barrier, and guards around a whole
`OR`, also hid join keys and made subqueries quadratic (`tools/repro/sql/subquery_loses_decorrelation.py`); both now let them through.
