# H249: a repeated untyped parameter got the type of its second use

**Found by** an independent test of the clients: `tools/repro/sql/later_use_decides_parameter_type.py`. Release 0.3.0 has all cases but `FILTER`, which came with [C17](c17-guards.md).

**How it showed.** In `scanned_at BETWEEN $1 AND $2 AND day >= $1::date`, the parameter became a date and lost its time. So it did after a first use in a row comparison,
a simple `CASE`, `IN`, `UNION`, `VALUES`, or the argument of a window or table function.

**Cause.** The binder searched each bound expression for parameters that had gained a type, and those constructs put them out of its reach.

**Fix.** The coercion itself reports the type, so no construct can hide it. `FILTER`, an aggregate's `ORDER BY` and window definitions are bound earlier here than
in PostgreSQL, so their inferences are deferred to its order.

**Wrong guess.** The fix of [H242](h242-citext-parameter-becomes-text.md) only searched deeper.

**Test.** `SessionInputTest.parameterHasPostgresType`. **Cost.** None.
