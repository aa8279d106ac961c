# H197: a correlated subquery scanned a whole view for each outer row

**Found by** an independent test of the fix of [H130](h130-fallible-conditions-pass-a-view-barrier.md): `tools/repro/postgres/correlated_subquery_rescans_view.py`.

**How it showed.** 1,000 lookups of `e.id > t.id AND e.id < t.id + 100` in a view of 3 million rows took 6.5 s, and 0.37 s with the view's text inlined.

**Cause.** `t.id + 100` can overflow, so the condition stayed above the view's barrier and pruned no row group. So did one with a subquery's value, or a function of a parameter.

**Fix.** Such a value is constant during a scan, so the gateway knows whether it fails before the scan starts. `BarrierRemoval` copies the condition to the scan as a *prefilter*,
which the gateway omits if the value fails. The original still raises the error, and only for the view's rows. The script then took 0.62 s, against 0.48 s inlined, on 4 busy cores.

**Rejected.** Letting the condition pass reveals a hidden row by the presence of an error. Computing the value outside the subquery fails for outer rows whose guard excludes it.

**Limit.** A prefilter passes filters, computed columns and the preserved sides of joins, but no grouping or `UNION`.

**Tests.** `PlanShapeTest.prefiltersTheScanOfAViewByValuesThatAreConstantDuringIt`. `QueryStructureTest` checks the answers, and that hidden rows still cause no error.

**Cost.** The rows that pass are tested twice. No other node receives a prefilter, so no message changes.
