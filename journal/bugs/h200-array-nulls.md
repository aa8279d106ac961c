# H200: `array_nulls = off` gave a wrong generated value

Found by following a lead from an independent test of the PostgreSQL connector. Script: `tools/repro/postgres/generated_column_without_array_nulls.py`.

`coalesce(tags[1], 'none')` was mirrored as the text `NULL` for a null element.

**Cause.** The connector sends a row's values as text for the evaluation, and the database's setting decided how an array was parsed.

**Fix.** Each connection sets `array_nulls`, and `xmloption`, which also changes how a value is parsed.

**Test.** `UnusualChangeTest.generatedColumnSeesNullElementsWithoutArrayNulls`. **Cost.** None.
