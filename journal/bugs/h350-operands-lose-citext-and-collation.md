# H350, H351: `LIKE ANY` lost `citext`, and `string_agg` its delimiter's collation

**Found by** an independent review: `tools/repro/sql/quantified_pattern_loses_citext.py` and `string_agg_loses_delimiter_collation.py`. Release 0.3.0 has both.

**How it showed.** An untyped string that was matched against a `citext` array regarded case. The result of `string_agg(name, ',' COLLATE ...)` had the default collation.

**Causes.** The string got the type of the operator's expansion, which is `text`. The aggregate looked only at its first argument.

**Fix.** The string becomes `citext`. Without `DISTINCT`, a value that has no collation takes the delimiter's.

**Test.** `SessionInputTest.parameterHasPostgresType`. **Cost.** None.
