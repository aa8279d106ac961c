# H470: a parameter with `COLLATE` still became text

**Found by** an independent review of the fix of [H323](h320-parameter-types-that-remained.md). Script: `tools/repro/sql/repeated_collate_makes_parameter_text.py`.

**How it showed.** `citext = $1 COLLATE "POSIX" COLLATE "C"` regarded case, and `char(n)` trailing spaces. The search for the same mistake found that
`strpos(citext, $1 COLLATE "C")` made the parameter `text` for its other uses.

**Cause.** `COLLATE` wraps an untyped parameter in a cast. The coercion looked through that cast, but a second `COLLATE`, the `citext` functions and
the reuse of an operand in `BETWEEN` did not.

**Fix.** All four call `Coercions.findUntypedParameter`. `date($1 COLLATE "C")` needs no change, because PostgreSQL rejects it.

**Test.** `SessionInputTest.parameterHasPostgresType`. Its `BETWEEN` row passed before the fix too. **Cost.** None.
