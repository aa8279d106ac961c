# QUERY51: a column that was widened twice gave new rows its default with the intermediate scale

**Found by** an independent test of the core, with `clients/widened_default_gains_scale.py`. After `integer DEFAULT 1` became `numeric(13,3)` and then
`numeric`, a pushed insert that omitted the column stored 1.000, where PostgreSQL stores 1.

**Cause.** [H247's fix](h247-widened-default.md) keeps the declared default only if the first type changes its text. A later type pads the other text, which is right for the stored rows.

**Fix.** A change to a numeric type first keeps the present default for new rows, unless the catalog has the declared one. Doing that when a column is created
would miss the tables of earlier releases. It costs one more text in the catalog.

**Test.** `SenderDefinitionTest.twiceWidenedColumnKeepsTheScaleOfItsDeclaredDefault`, and the script, which failed before the fix.
