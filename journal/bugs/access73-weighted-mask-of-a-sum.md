# ACCESS73: `excluded_sources` turned off masks that rely on a guard, a cancellation or a format

**Found by** the review of the fix of [ACCESS43](access43-shifted-mask-of-a-sum.md).

**How it showed.** With one of two sources left out, a role saw a partial sum through each of these, which hid the whole one:

- `sum(x) / greatest(sum(x * 0.01), 1)` and `sum(x) / (1 + 1000 * count(*) FILTER (WHERE opt_out))`
- `sum(x) * sum(CASE WHEN consent THEN 1 ELSE -1 END)`
- `to_char(sum(x), '99')`

**Cause.** The rules judged the operations above an aggregate, and trusted its argument and its scale. The view's constants could so place a threshold anywhere. `to_char` was listed as uniform.

**Fix.** `ValueWeights` follows the view's constants and signs through aggregates, subqueries, unions and `WITH` queries.
A value whose terms the view negates cannot be a factor, a divisor or the operand of `nullif`. A divisor with a guard or several terms can have no constant but 0 and 1. `to_char` of a number is a mask.

**Cost.** For a role that cannot read its tables, a view with `to_char` of a sum, `x / (sum(y) + 0.001)` or `x / sum(a - b)` now refuses the setting. `round` and `nullif(sum(y), 0)` replace the first two.

**Tests.** `FormerObjectRightsTest.excludedSourceTurnsOffNoFilterOfAView`, which expected the first two of those to pass and now expects their refusal, and `definitions/excluded_source_disables_shifted_mask.py`.

## Open: ACCESS74

The script's case `stored_cancellation` hides a sum as `sum(salary) / nullif(sum(consent), 0)`, where the stored values 1 and -1 cancel out. That is the text of every ratio, so no rule on the view can tell them apart.
No check of the rows can either: the remaining sources are the same whether the excluded one has the -1 or not.
The same holds for any aggregate that hides a value by itself, such as `sum(salary * consent)`, and for a dividend that cancels out.
Only the refusal of every aggregate would close it, which [takes the setting from dashboards](access40-mask-of-one-aggregate.md) while a source is down.
