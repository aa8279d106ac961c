# H241: `EXECUTE` rounded its arguments to the modifiers of `PREPARE`'s types

**Found by** an independent test of the clients: `tools/repro/sql/prepare_applies_type_modifiers.py`. Release 0.3.0 has it.

**How it showed.** A parameter of `numeric(10,2)` compared 1.004 as 1.00, `char` rejected two letters, and a source's enum was an unknown type.

**Cause.** `PREPARE` resolved its types as a column definition does. PostgreSQL keeps only their OIDs.

**Fix.** The modifiers are removed. The types of `PREPARE`, and casts in the arguments of `EXECUTE`, can be a source's.

**Test.** `SessionInputTest.parameterHasPostgresType`. **Cost.** None.
