# QUERY50: nested set-returning functions in a select list returned wrong rows

**Found by** an independent test of the fix of [QUERY30](query30-distinct-on-drops-function-rows.md), which compared random select lists with PostgreSQL. Release 0.5.0 has it.

**How it showed.** `SELECT jsonb_array_elements(d) ->> 'id', jsonb_array_elements(jsonb_array_elements(d) -> 'items')` lost items and returned nulls for others. A window function after a nested call counted the inner function's rows.

**Cause.** The binder expanded an inner function as soon as it met the outer one, and paired only the outermost ones. If another output had the inner call too, it paired that function with its own consumer.

**Fix.** As in PostgreSQL, windows come first, and then the functions of each nesting depth are paired, from the innermost (`PendingOperators.attachLevels`). A select list without nested calls keeps its plan.

**Tests.** Four lines of `QueryStructureTest`'s `queries.sql`, and `sql/nested_functions_are_paired_wrongly.py`.
