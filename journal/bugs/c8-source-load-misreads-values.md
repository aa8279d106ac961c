# C8: `source load` stored other values than the file meant

Found by an independent test of clients. Script: `tools/repro/clients/source_load_misreads_values.py`.

**Cause.** Values were turned into text without the target's type, and SQL's lenient parsers then read that text.

| Case | Now |
| --- | --- |
| Money `1,25` | 1.25 in CSV. Elsewhere, and in `$1,25` or `1.234,56`, a misplaced group separator is refused, in logs too. |
| `1.250` beside decimal commas | Refused |
| An ambiguous date in an array | Refused |
| A row with a blank key | Loaded if it is valid for the table; otherwise it is a spreadsheet's unused row |
| Keys `1.0` and `1.00` | Refused as repeated |
| A row above 30 MiB | Refused before the truncation |
| Parquet binary without an annotation | UTF-8 text, unless the target is `bytea` |
| A duration | Read in the unit of the file's Arrow schema |
| `FLOAT` | Its shortest digits |
| A whole float into an integer column | Loaded while neighboring integers are distinct floats, and refused above |
| The extreme nanoseconds, and a column of only nulls | Loaded |

**Tests.** `FileLoadTest.csvValueIsLoadedAsMeantOrRefused` and `parquetValuesFollowTheColumnsType`.

**Cost.** The first pass also encodes the rows. The server depends on `arrow-format`.
