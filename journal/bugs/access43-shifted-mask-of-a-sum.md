# ACCESS43: `excluded_sources` turned off masks of a sum

- **Found by** an independent test of the fix of [ACCESS40](access40-mask-of-one-aggregate.md).
- **Symptom.** A view shows a sum only below a limit, as `CASE WHEN sum(x) - 100 < 0 THEN sum(x) END` or `-greatest(-sum(x), -100)`. Without some sources, the role saw the remaining sum where the whole one was hidden.
  New tests showed ten more forms, such as `sum(x) - abs(sum(x) - 100)`, `sum(x) * floor(avg(consent))` and a clamp of a negative sum at zero.
- **Cause.** The list of allowed operations had some with a threshold, which shows a value on one side and hides it on the other. A constant or a sign then moves that threshold anywhere.
- **Fix.** One rule: a threshold is allowed only if fewer rows cannot reach the side that shows the value.
  - `greatest` and a sign test need a bare `count`. A `CASE` can otherwise single out only an aggregate's zero or null, which hides nothing.
  - A total stays a safe factor only under operations that keep its zero in place. A negative constant, `coalesce` with another value than zero, and the rounding of a mean do not.
  - A value with `abs` cannot be added to another variable, because that builds `greatest`.
  - A divisor can have the guards `greatest(x, 1)` and `coalesce(x, 1)`, unless the dividend is the same variable.
- **Rejected.** Tracking only the shift and the sign, which is all that the script needs: `greatest(sum(x), 0)` hides the sum of 60 and -61, and shows the 60. Refusing every aggregate: dashboards need the setting while a source is down.
- **Left.** A plain aggregate still returns its value over the remaining sources. [ACCESS73](access73-weighted-mask-of-a-sum.md) covers guards, cancellation and `to_char`.
- **Cost.** For a role that cannot read its tables, a view with `greatest(sum(x), 0)`, `abs(sum(x)) + sum(y)` or `sum(x) * round(avg(y), 2)` now refuses the setting.
- **Tests.** `FormerObjectRightsTest.excludedSourceTurnsOffNoFilterOfAView`, which expected the clamp at zero to pass and now expects its refusal, and `definitions/excluded_source_disables_shifted_mask.py`.
