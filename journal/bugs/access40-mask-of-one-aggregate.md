# ACCESS40: `excluded_sources` turned off a mask that is an expression of one aggregate

**Found by** an independent review of [the earlier fix](access25-arithmetic-mask.md): `(array_agg(note))[nullif(cardinality(array_agg(note)), 2)]`, and a pattern on `string_agg`.
New tests showed the same for `least(sum(x), 100)`, `CASE WHEN sum(x) < 100 THEN sum(x) END`, a cast that truncates a list, and a `FILTER` on an aggregate.

**Cause.** A function of one variable was harmless unless a rule recognized it as a mask.

**Fix.** The default is reversed. `AggregateConditions` lists what may lie between an aggregate and the view's columns: arithmetic, formatting, comparisons of a number or a time, and a `CASE` that returns constants or tests a total's sign.
Any other operation makes the view refuse the setting, and so does a function that is added later.

**Rejected.** Refusing every aggregate, which is the only exact rule: dashboards need the setting while a source is down. So a plain aggregate still returns its value over the remaining sources.

**Cost.** A view that applies an unlisted function to an aggregate, such as a subscript or `least`, refuses the setting for a role that cannot read its tables.

**Test.** `FormerObjectRightsTest.excludedSourceTurnsOffNoFilterOfAView`.
