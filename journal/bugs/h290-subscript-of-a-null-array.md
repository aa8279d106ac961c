# H290: a subscript of a null array was evaluated, and could fail

**Found by** `DifferentialTest`, in 5 of the seeds 26,000,000 to 26,099,999, such as 26,024,702. It has no script.

**How it showed.** `(a[i:i])[t::int:1]` failed with `22P02` in a row where PostgreSQL returns NULL. So did a subscript of a `CASE`, and `split_part` of `citext`.

**Cause.** The guard was a `CASE` that repeated the array. It was left out where that could grow exponentially, and slices and `split_part` had none.

**Fix.** `SubscriptEvaluator` evaluates the array once, and the subscripts only for its other rows.

Seed 26,004,687 showed that `make_interval` reported an overflow of its seconds before one of its days. It now has PostgreSQL's order.

**Test.** The section "The subscripts of a null value are not evaluated" of `queries.sql`.

**Cost.** During an upgrade, a node of 0.3.0 evaluates every subscript in a plan from 0.4.0. `j #> ARRAY[...]` also skips the path of a null `j`.
