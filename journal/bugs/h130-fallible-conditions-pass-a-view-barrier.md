# H130: conditions that can fail still ran on rows that a view filters

Found by an independent test of access control, as a remainder of [F3](f3-access-control-exceptions.md). Script:
`tools/repro/definitions/fallible_condition_passes_view_barrier.py`.

A valid query failed because of a row that its reader cannot see, and the presence of an error gave a hidden value exactly.

| Cause | Fix |
| --- | --- |
| A cast to `numeric(3)` counted as a widening. So did `bigint` to `oid`, and any cast between arrays. | The digits, and an array's elements, are compared. |
| A call without columns, or a subquery's value, counted as infallible, but fails only if a row reaches it. | `BarrierSafety` stops both. Clock arithmetic with constants passes if its value is far inside the range of a timestamp. |
| A set-returning function drops the rows for which it is empty, and got no barrier. | It gets one. |

**Test.** `PrivilegeTest.rowThatAViewFiltersCausesNoError`.

**Cost.** On a view that filters rows, a condition with a subquery or a function of a parameter no longer prunes row groups. That was not timed.
