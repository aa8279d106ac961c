# H21: `source load` changed an exact float and a duration

Found by an independent test of clients. Script: `tools/repro/clients/parquet_load_changes_values.py`.

**How it showed.** The single-precision value 1234567.25 became 1234567.20 in `numeric(12,2)`, and a duration of 1800 s became 18:00:00 in `time`.

**Cause.** [C8](c8-source-load-misreads-values.md) loads a float's shortest digits. Those are the writer's only up to 6 digits, or 15 in double
precision. A duration's unit was used only for `interval`, so the other types parsed its count as `HHMM` or `YYYYMMDD`.

**Fix.** Beyond those digits, `numeric` and `money` get the exact value if the column holds it without rounding and it has at most 12 digits, or 20
in double precision. A duration of 0 to 24 hours loads into `time`; any other duration is refused there, and every one in a date or a timestamp.

**Rejected.** Always taking the exact value turns 12345.67 into 12345.6699 in `numeric(14,4)`.

**Test.** `FileLoadTest.parquetFloatsAndDurationsKeepTheirValues`. **Cost.** Two `BigDecimal` objects per float that is loaded into such a column.
