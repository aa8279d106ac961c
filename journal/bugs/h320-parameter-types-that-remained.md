# H320, H321, H323, H325: untyped parameters that still got another type

**Found by** an independent test of the fix of [H249](h249-later-use-decides-a-parameter-type.md). The scripts are in `tools/repro/sql/`.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `ntile_refuses_untyped_parameter.py` | `ntile($1)` failed with `42883`, through that fix. | A coercion whose result was discarded now inferred `text`. | `ntile` skips it. |
| `upper_bound_decides_parameter_type.py` | In `t BETWEEN $1 AND $1::date + 1`, the parameter lost its time. | Both bounds were bound first. | The lower comparison precedes the upper bound. |
| `collated_parameter_becomes_text.py` | `citext = $1 COLLATE "C"` regarded case, and `$1 = ANY` of `char(n)` trailing spaces. | Both inferred `text`. | They infer the other operand's type. |
| `date_function_ignores_parameter_offset.py` | `date($1)` ignored the value's offset, and so gave another day. | The call counted as a cast. | It infers PostgreSQL's overload, as `oid`, `regclass` and `cidr` do. |

**Test.** `SessionInputTest.parameterHasPostgresType`. **Cost.** None.
