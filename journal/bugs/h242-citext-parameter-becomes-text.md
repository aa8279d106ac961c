# H242: an untyped parameter beside `citext` became `text`

**Found by** an independent test of the clients: `tools/repro/sql/citext_parameter_becomes_text.py`. Release 0.3.0 has it.

**How it showed.** `strpos(email, $1)` and `email ILIKE $1 OR login = $1` regarded letter case. `$1 BETWEEN day AND $2` failed with `42883`.

**Cause.** A `citext` overload is expanded to text functions, which gave the parameter their type. The second binding then selected the text overload.
The second comparison of `BETWEEN` did not see the type that the first had inferred.

**Fix.** The parameter gets the overload's type before the expansion. Each comparison of `BETWEEN` uses the types inferred so far.

**Test.** `SessionInputTest.parameterHasPostgresType`. **Cost.** Describe reports `citext` for such a parameter, as PostgreSQL does.
